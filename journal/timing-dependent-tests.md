# Tests that failed at random

The first two failed once in a run of `.ci/run`, on a commit on which it had also passed.

**The mutant "reply before the layout commit is synced" escaped the checker.** Run alone on a loaded machine, it escaped in 22 of 36 runs. The first guesses were wrong: neither the
inherited cache lease nor a lost layout delayed the reply. It waited for the witnesses. That wait covers all that is committed, so it cannot end if the followers are paused
before they have confirmed the latest entry, which under load is usual. The product was right, and the mutant incomplete. It now removes both waits.

**`ds/readers-keep-file-from-repair`** counted finished copies. If a copy fails after its last block, the next fence finds equal mirrors, and the repair ends without such an event. The script
now waits until `explain` shows each file as clean on two other servers, and then counts the repairs that came first, with the same bound. It still fails on 4edff959, with 161 earlier repairs.

**`TestWitnessesGetAnEntryBeforeAnyMemberHasSyncedIt`** elected no leader in about 1 of 100 runs under load. It copied the members' disks, let them sync, and only then crashed them. The witnesses
could learn of that sync meanwhile, so the copies were a real rollback. The test now stops the witnesses at the instant of the copy.

**`TestNewClusterFormsOnlyWithAllMembers`** read a member's reason after a fixed time, before it had reached its peer. It now waits for that reason, and only then requires that no member leads.

Three scripts failed once each at a load average of 300 on 32 cores:

| Script | Cause | Change |
|---|---|---|
| `mds/leader-shutdown-hangs-without-member` | During a long election, a member answers `status` with the leader 0. | It asks again, within the same 20 s. |
| `operator/resumed-trash-restore-omits-linked-symlink` | The removal of its setup took over 60 s. | The setup has 240 s. |
| `availability/lock-starvation` | All four processes waited for about 2 s, which was its limit. | One such wait below 8 s passes, if the others got the lock at most six times. On 035220a it fails with 35 to 159 such grants. The review found a first version too weak, which allowed any number below 15 s. |

In another run, the host took 60 to 70% of the processors' time for five minutes:

| Test | Cause | Change |
|---|---|---|
| The mutant "reply before the layout commit is synced" of `test/promises` | By reading, the wait for the witnesses hid it, as it had hidden the checker's. A missed observation period is not excluded. | It removes that wait too. |
| Two scripts of `mds/clock-step-*` | Their guest took over 200 s. | It has 600 s. |
| `linux/setxattr-starves-stat` | A `stat` took 43 s. | The MDS [causes no backoff](attribute-barrier-loses-locked-append.md). |

`ds/deleted-versions-block-freeing-of-space` exceeded its 60 s twice on a saturated machine, with no deletion pending at the end. Those 60 s now limit a server's CPU time, and the write has 200 s. The review found that weaker for a wait without work.
On 4edff959 and a loaded machine, its setup had not ended after 19 minutes, so the new check was not seen to fail.
The slow runs are an open issue: the write usually takes 5 s and 3 CPU seconds. A guess is that the cleaner starts before the deletions have ended, and then moves blocks that thousands of versions share.

`linux/restart-fails-refused-rename` got one `ESTALE` among 2,019 renames. By reading, its next move of the directory came 1 s after a restart, while a refused call was still waiting for the host's recovery, so that
call was refused twice. That is another trigger, and an open issue. The script now moves the directory only after that call has ended.

**Expected failures of Linux hosts.** Fifteen of them still failed with a delay of 3.5 s before and after each call in the guest. Two others could miss their trigger:

- `linux/live-writer-blocks-sole-mirror` passed if its guest was paused for 18 s at the restart, because the host missed its grace period of 8 s. With 60 s, it fails after that pause too.
- By reading, the lease of the dead writer in `linux/timed-out-mirrors-block-removal` could end during a command that preceded the kill of its servers, or a stalled mirror could have been replaced. It now looks up the mirrors first.

## The runner

The runner admitted scripts by their recorded costs alone. While the host of a virtual machine took half of its CPU time, the load average reached 300, and servers missed their timeouts.
It now scales its capacity by the share that `/proc/stat` does not show as stolen, and falls to 40% while under a tenth of the time is idle. A run under such load takes longer, and exposes fewer races.

All scripts shared one mount namespace, and some create further ones. Each of those copied every other script's mounts, so that an unmounted FUSE process kept serving.
That probably triggered a failure of `client/closing-mount-evicts-its-successor`, whose bug was real and now has a script of its own. Each script now runs in its own mount namespace.
