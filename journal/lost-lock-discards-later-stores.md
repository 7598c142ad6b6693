# A lost lock discarded the stores of later opens

**Found by** the independent test of the clients. After the loss of a lock, an idle `O_RDWR` descriptor that had never locked made its mount discard the stores of all later jobs.
A job that closed its descriptor after `mmap` got no error.

**Cause.** Such a loss fails every open of the file on that host, and the mount [refused all write-backs](lost-lock-holder-stores.md) beside any of them.

**Fix.** It refuses them only while one of the failed opens has requested a lock. The close of that one writes the dirty pages back, which discards the stores that relied on the lock.

**Test.** `client/lost-lock-discards-later-stores` failed before.

**What remains.** While the former holder stays open, as an idle `sqlite3` does, the stores are still discarded (`client/lost-lock-holder-discards-later-stores`, an expected failure).
`fuse_write_file_get` sends each write-back through the open with the newest mapping, and all mappings share the page, so nothing shows whose stores it has.
Failing the new open instead would also fail the programs that only call `write`.
