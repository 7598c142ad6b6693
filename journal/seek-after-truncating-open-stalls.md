# A seek after `O_TRUNC` waited on a restricted mount

**Found by** the independent test of the last corrections. `SEEK_END` took 2 s. Release 573aadc did not wait.

**Cause.** `sizes.max` stays high after the open. The GETATTR of an untraced call waited for a child's SETATTR, which needs the lock that the seek holds.
Any other truncate that leaves the bound high had the same effect.

**Fix.** If no open appends, a child reads the kernel's size back, as `/proc` does for a traced call. The GETATTR is answered once that size is at most the file's.
The bound still falls only after the SETATTR, so short READs keep their protection. Beside an appender, the 2 s remain.

**Cost.** One more child process for such a GETATTR, and another for each 100 ms of its wait.

**Tests.** `client/seek-after-truncating-open-stalls` failed 4 of 4 runs before, and passed 3 of 3 after. It now covers the PID namespace too.
