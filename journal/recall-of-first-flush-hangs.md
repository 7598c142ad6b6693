# Linux hung if another host wrote a file during its first flush

**Found by** `TestTwoHostsShareFiles` on a busy machine. In both of its guests, the first `fsync` had not returned after 5 minutes, and none of its data was written.

**Cause.** It is the [hang in the fallback to the MDS](linux-fallback-hang.md), with a long window: a first flush holds its layout while
it connects to the mirrors. Its LAYOUTRETURN shows no write, so the MDS refused the next layout without restarting the flush.

**Fix.** Linux returns a recalled layout without any I/O only if a flush is using it. That flush now gets the layout that restarts it.
A layout that has carried earlier writes gives no such evidence, so that case stays open.

**Cost.** A call that flushes a single page and meets such a recall can get `EAGAIN`.

**Test.** In `linux/recall-of-first-flush-hangs`, `fsync` had not returned after 35 s in 2 runs of 2 before the fix, and returned in 3 of 3 with it.
The script now waits for 200 s.
