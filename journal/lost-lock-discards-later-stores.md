# A lost lock discarded the stores of later opens

**Found by** the independent test of the clients. After the loss of a lock, an idle `O_RDWR` descriptor that had never locked made its mount discard the stores of all later jobs.
A job that closed its descriptor after `mmap` got no error.

**Cause.** Such a loss fails every open of the file on that host, and the mount [refused all write-backs](lost-lock-holder-stores.md) beside any of them.

**Fix.** It refuses them only while one of the failed opens has requested a lock. The close of that one writes the dirty pages back, which discards the stores that relied on the lock.

**Test.** `client/lost-lock-discards-later-stores` failed before.

**What remains.** While the former holder stays open, as an idle `sqlite3` does, the stores are still discarded (`client/lost-lock-holder-discards-later-stores`, an expected failure).
`fuse_write_file_get` sends each write-back through the open with the newest mapping, and all mappings share the page, so nothing shows whose stores it has.
Failing the new open instead would also fail the programs that only call `write`.

**Failed attempt.** A build accepted a write-back through an open without a lost lock, if `/proc` showed at most one shared mapping of the file. The open script passed, and so did `client/lost-lock-holder-stores`.
But a former holder that stored and then called `munmap` overwrote the present holder's saved record, which it does not without that change. The kernel removes a mapping from `/proc` before it writes the pages back,
and sends them through the other job's open.

So with two mappings, the holder's store and the other job's give the same request and the same `/proc`. The first must be discarded, and the second saved. No request announces `mmap` either, so the mount cannot know that a holder has never had a mapping.
