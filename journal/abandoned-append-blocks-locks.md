# An abandoned append blocked locks

**Found by** the independent test of the metadata server. A writer died during an append, and a server of the file was down without a spare. A
non-blocking `flock` was still blocked after 45 s.

**Cause.** A lock waits for the removal of that append, which needs the repair's source. The stalled repair left memory with its source, and each
retry of the lock came before the next one was chosen.

**Fix.** A repair removes an abandoned append before it stalls. By reading, a truncate of a file whose data is lost waited for a source in the same
way. It now removes the append without one.

**Cost.** The append was unsaved, but could have become part of the file if the missing server had returned before any lock, write or truncate.

**Tests.** `mds/abandoned-append-blocks-locks` failed 1 of 1 runs at 573aadc, and passes 1 of 1. `TestStalledRepairRemovesAbandonedAppend` has the case
without processes.
