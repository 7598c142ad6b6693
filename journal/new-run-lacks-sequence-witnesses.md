# A data server served for half a second without sequence witnesses

**Found by.** CI: `TestAppendFollowsOwnWriteWithoutLayoutCommit/late_commit_reply` timed out on a fast machine.

**Symptom.** The MDS was paused just after the start of the cluster. Both mirrors answered a Linux host's stable write with
`NFS3ERR_JUKEBOX` every 40 s, although three data servers ran. No data was lost.

**Cause.** The MDS assigned witnesses only every 500 ms. Until then it was the only witness of a new or restarted server. On slower machines
the mount alone took longer.

**Fix.** A change of the registry now assigns witnesses at once, if the run is new or can have more of them. Other changes keep the
interval: each first withdraws all witnesses, and an immediate reaction to a fault would do that just when the same fault may stop the MDS.
The log witnesses already follow `Registry.Changed`. A flush still waits for an MDS that stops within the one commit of an assignment,
because a server may only use witnesses that the durable record names.

**Cost.** Up to two more commits for each server while a cluster forms.

**Tests.** `TestServerGainsSequenceWitnessesWithoutAnInterval` fails without the fix. The kernel test is unchanged. With the interval raised
to 10 s, it hung without the fix (1 run, Linux 6.12), and passed with it (3 runs on each kernel).

**A deadlock of that test.** It later hung on an overloaded machine, with the second append in `__nfs_revalidate_inode`: the attributes had probably expired
after 3 s, and the test resumes the MDS only after that append. Its mount now has `actimeo=600`. The steps and assertions are unchanged, and it passed with 5 s added before that append.
