# A dead writer's appends kept the space of a deleted file

- **Found by** the independent test of [the pinned undo entries](undo-log-drops-needed-entries.md), which caused it.
- **Symptom:** a host died when 60 small appends had reached one mirror. After a deletion, a writer got `ENOSPC` at 128 MiB, with 249 MiB free in `df`.
- **Cause:** one unconfirmed block pinned its whole segment, until the dead host's lease ended.
- **Fix:** a full store that can free nothing else punches holes around the blocks that the undo log needs. That also covers pinned segments with live blocks or small frames.
  A delay in place of `ENOSPC` would have lasted for the lease, and two full mirrors could have waited for each other.
- **Cost:** such a store reads the frame headers of its pinned segments in each round, and small holes fragment its disk. Without hole punching in the file system, the space returns only after the lease.
- **Tests:** `ds/dead-writer-pins-deleted-space` failed 1 of 1 runs before, and passed 3 of 3 after. `TestUnconfirmedOverwritesPinOnlyTheirOwnBlocks`
  failed before too, and also checks the undo.

## The script asserted a speed

It required 180 saves within 30 s, and took 43 s on a loaded machine. Under such load the control took 30 s too, and no save took more than 0.7 s, so nothing waited.
The script now limits each save to 30 s, and gives the dead host a lease of an hour. It fails without the holes, and also if a store without them delays the write instead of refusing it.
