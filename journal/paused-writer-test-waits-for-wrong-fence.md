# The paused-writer tests waited for the wrong fence

`TestPausedWriterResumedDuringCopyChangesNoMirror` and `TestPausedWriterResumedDuringBlockedRepairChangesNoMirror` each failed
once at a load average of 87. Only "lease expired" was kept of the output, and every passing run logs that too. Load alone
repeated nothing: both passed 93 of 93 runs, 40 of them at the commit that had failed. So the cause of that failure is inferred.

Stopping the writer or the data servers for 5 s at the start made the first test fail in 5 of 5 runs, with "old filehandle is not
fenced". The second test showed no such failure. Stopping the MDS changed nothing.

**Cause.** The tests waited for a number of repair fences, on any server and of any epoch. A stall during the first save causes an
earlier repair, so they went on while the writer still had a valid grant. A replaced mirror also left a third filehandle in the list.

**Fix.** They wait for a fence on each mirror above the epoch of its filehandle, and list only the latest grant's mirrors.
No assertion or timeout changed. 15 of 16 runs with such stops then passed, and 10 of 10 without.

**[Since fixed](move-is-dropped-without-target.md).** If all data servers are stopped just while the lease expires, and the spare one returns last, the repair finds no
target and cancels the move (`keepLeavingMirror`). The file is clean on its old servers, and the first test waits in vain for a copy.
That happened in the sixteenth run, and in 3 of 8 runs that aimed at it.
