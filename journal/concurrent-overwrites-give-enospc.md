# Concurrent overwrites gave ENOSPC on a cluster with free space

- **Found by** the independent test of [the pinned undo entries](undo-log-drops-needed-entries.md), which caused it.
- **Symptom:** without a fault, up to 38 of 40 jobs that overwrote their own files got `ENOSPC`, with 19% of two stores of 256 MiB free.
- **Cause:** writes in flight pinned nearly every segment. A full store asked only about the entries of dead segments, and took an answer that freed no segment for a lack of space.

**Fix.** A full store asks about all entries, and tries again if the pinned blocks have changed. Its [holes](dead-writer-pins-deleted-space.md) now spare only the blocks of unconfirmed
entries. While those take 1 MiB or more, it delays writes and reports no `ENOSPC`, because it is only ahead of another mirror.

**Cost:** if that writer is dead, the delay lasts until its lease ends. Two mirrors that are each full of writes that the other lacks would wait until the next fence.
On a busy machine, the slowest sync took 7.5 s with 40 jobs, and 20.6 s with 110 jobs and 11% free.

**Tests:** `ds/concurrent-overwrites-give-enospc` failed 2 of 2 runs before, and passed 3 of 3 after. `TestStoreThatIsAheadOfOtherMirrorDelaysOverwrites` failed before too.
