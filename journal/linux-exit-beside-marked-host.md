# A second host's exit left pages that undid a saved write

- **Found by** the independent attempt to break the [order of marks](linux-two-marked-hosts.md). After an MDS restart, jobs on two Linux hosts exited with
  unsaved pages of one file. The second host's write-back undid what the first one saved later.
- **Cause:** the second job's LAYOUTGET got `NFS4ERR_BADSESSION`, after which [an exiting process gives up](linux-exit-skips-flush.md).
- **Wrong guess:** that no fix exists, because two marks have no right order. This second mark could be avoided.
- **Fix:** if another client has the file's intent or a mark, that LAYOUTGET gets `NFS4ERR_LAYOUTUNAVAILABLE` on the lost session, as it would after the reclaim.
  Linux then sends WRITEs, which survive the reclaim, and the exit waits for them. A host with an inherited write layout is not refused, because it [could hang](linux-fallback-hang.md).
- **Cost:** that exit waits for the first host's mark, which took 80 s in the script.
- **Tests:** `TestContendedFlushOnLostSessionGoesThroughTheMDS` fails without the fix. `linux/second-marked-host-undoes-saved-write` failed its run before the fix,
  and passed 3 of 3 with it, one of them on 6.1.
- **What remains:** [one fault can interrupt two hosts](linux-kernel-limits.md) that both have indirect layouts.
