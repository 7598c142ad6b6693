# A reader got zeros after another host's truncate

**Found by** the independent check of recorded requests. Another host emptied a log, and `cat` on the appender's host printed megabytes of zeros.

**Cause.** The kernel fills pages with zeros up to its own size. Each append made it ignore the replies that would lower that size, and
raised it again to the end that the append had chosen earlier. The mount gave up after 20 calls of `stat`.

**Fix.** A child of the mount sends an empty SETATTR, which holds the inode's lock, and whose size the kernel always takes. An open beside an appender, a lock,
a cached read and a short READ wait for it. The child finds the file by a private name, so it needs no `/proc`. It is the mount's own program;
the earlier one was `test`, which had to be on `PATH`.

**Wrong guess.** A short READ first waited for that SETATTR alone. An `lseek` that held the lock waited for the READ's page, and
`client/seek-after-truncate-gives-old-size` took 143 s instead of 8. Without an appender, reading the size back now ends the wait too, and it takes 15 s.

**New bugs of the first version,** found by its independent test. Each script passes with its correction.

| Script in `client` | Cause | Correction |
|---|---|---|
| `read-only-mount-keeps-size-after-truncate` | The SETATTR got `EROFS`. | The child first lowers the size by `stat`, which suffices without writers. |
| `truncate-stalls-appender-and-followers` | An append held the inode's lock, and waited for the page of a READ that waited for the child. | After 100 ms the READ accepts that `stat`. A traced read's GETATTR waits without a bound. |
| `seek-beside-rename-deadlocks-mount` | The child of an `lseek` waited for the root's lock, whose holder waited for the `lseek`. | It uses the caller's descriptor in `/proc`, and has 2 s. |

**Cost.** One child process for each such truncate.

**Test.** `history/open-after-truncate-reads-zeros` failed 27 of its 30 rounds before, and passed 3 of 3 runs after.

**[Fixed later](read-beside-truncate-gives-zeros.md),** with zeros in a read that overlaps the truncate. `client/truncate-stalls-appender-and-followers` still failed in 3 of 24 runs, 12 at a time, and once in CI: one truncate of ten stalled
a call for 2.1 s, which matches `inodeLockTimeout`.
