# Writes and stats waited for a job that had once read the file

**Found by** the independent test of the [fix for zeroed pages](readers-get-pages-zeroed-by-truncate.md), which caused it.

**Symptom.** After a truncate, even a local one, a write took 0.17 s beside a busy job that had read and closed the file. With nice 19 it took 10 s, and a `stat` 5 s.

**Cause.** Each raise after a truncate waited for 30 ms of the processor time of every runnable thread that had ever read the file.

**Fix.** A FLUSH removes its thread from the file's readers. For the others, a timer samples `/proc` within 100 ms of their latest request. A thread whose `syscr`
has risen since, or whose user time has risen by three ticks, has left that read.

**Not chosen.** A missing descriptor in `/proc` proves nothing for overlayfs or io_uring. One tick of user time does not either, because the kernel scales that value.
A sample during each request would slow all cached reads.

**Test.** `client/former-reader-stalls-calls` counts the job's processor time during each call. It failed in 3 of its 4 cases before.

**Cost.** One allocation for each cached read, and up to two reads in `/proc` for each active reader of a file every 100 ms.

**What remains.** A starved thread that keeps the file open and has hardly run since its read still delays the raise, because nothing shows that it has left that read.
So does the thread that got the lowering reply, once.
