# An independent fault check of the witnesses, the undo and the restore

The author of this check wrote none of [the witnesses](witness-quorums.md), [the undo](undo-by-position.md) or [the prefixes](current-prefix.md).
All runs used real processes on one machine, with state on tmpfs and a load average of 30 to 260. They ran on b04cf6f5 to d9d130be.

## Runs

| Load and faults | Runs (on d9d130be) | Result |
|---|---|---|
| Recorded Go and FUSE calls, with 1 or 3 members and 2, 3, 4 or 9 domains. Kills, pauses, partitions, power cuts on ext4 with late servers, crashes in a witness replacement, old and empty disks, revocations beside an unfenced mirror, full disks, and 4 upgrades with old clients. | 21 (6): 1.7 million calls, 826 faults | No loss or wrong answer. All 143 probes saved a file, within 1.4 s. One run reported 3 false `ENOENT` violations: `ENOSPC` had prevented those files. |
| Random outages, applied to ca1c134a and to the new code, and then a rollback of all members | 70 | No acknowledged directory was missing. In 13, the new code waited where the release served, always without a majority of the witnesses. |
| A Linux guest syncs records, direct or relayed, through faults, evictions and 2 upgrades | 9 (2) | No record lost. One `cat` timed out, before the upgrade. |
| A restore after faults, drains, truncates and upgrades | 53 (8), of 24 files each | 2 files were reported `lost`, after the loss of a data disk together with the metadata; not traced. 1 lost a truncate from 20 ms before the crash. In a repetition it had reached no mirror, a documented limit. |
| Loss of every complete mirror during a copy | 30 | Each sampled block was right or gave `EIO`. 3 runs timed out after 400 blocks, because each `EIO` took 150 ms. |
| Crashes of all servers under bursts of 1.9 MB of attributes | 2, with 30 crashes | Passed. Earlier attempts had failed to restart the nodes. |
| The nightly load: a power cut that 2 of 27 servers and the leader do not survive; the loss of a rack with the leader; an upgrade | 3 | No error, and every byte right. The rack's loss delayed a call by at most 1.8 s. A first upgrade run failed in its setup. |

## Finds

| Find | State at d9d130be |
|---|---|
| One host of three is down, another returns from a snapshot, and the current one is late. Saved changes are lost, as in ca1c134a. | Open: `mds/old-host-outvotes-current-member`. The fault model's safety and availability rows contradict each other here. |
| After the loss of one of two sites, one more failed witness stopped reads, and `status` hung. | Fixed in f7637b28 |
| One server down in each of two domains blocked a start. | Fixed in f7637b28 |
| Two sites lose power 4 s apart. Two members and 5 of 6 witnesses return, and serve nothing if one member is from the first site. | Open, and against the availability row. f7637b28 caused it: commits with any one witness make that member's vote need all. |
| After the loss of one of two sites, a restart of either remaining member stops reads. ca1c134a served them, with 4 or 8 servers. | Open |

Random faults under load found none of these. The first came from reading the quorum rules, the fourth from reading a fix, and the others from the comparison with the release.
One guess was wrong: a leader that alone is cut off from most witnesses hands over, in 5 to 6 s.

## Changed tests that are less strict

- `TestTwoMembersKeepCommittingWhileTheWitnessesFailInTurn` is gone. Its replacement covers two domains, and keeps one witness.
- `TestFailoverNeedsNoConfirmationByMostDataServers` now spares most witnesses, and `TestChangeReachesThreeOfFourDomains` is gone.
- Four unit tests of deaths during maintenance have no direct replacement.
- The reordered writes of a revoked writer had to give the fenced mirror's content. Any subset of those unsaved writes now passes.
- A restore no longer ranks partial mirrors of an earlier format by their block counts.

The removed simulation seeds needed sequence witnesses, and scenarios still cover both of their cases.

## Promises

**Checked:** server loss, power loss, old disks, lost data, no space, restore, close-to-open, no stale reads, no late writes, append, truncate, allocation, holes,
exactly once, rename, exact cache, locks, modification time, file identity, fence first, identical mirrors, no errors, two members, and the crash of all nodes.

**Not checked:** damage, trash, quotas, defragmentation, extra mirrors, permissions, ACLs, forwarders, approved stops, health, the rules for evidence, grace and
reports, slow nodes, stepped clocks, full member disks, set-ID bits at a late commit, and the lab's scale.
