# A follower read a cached append at the wrong offset

**Found by** the control run of [another attempt](appender-mapping-gives-enodev.md). On Linux 6.1, `user/follower-reads-misplaced-append` failed 4 of 4 runs with records of up to 6,000 bytes.

**Cause.** By the code: an append through a cached descriptor takes the kernel's size as its offset, and copies its data there before its request.
If the mount raises the size in between, readers find that data in place of another host's.

**Fix.** While a cached open has appended, a child holds the inode's lock during each raise. The raises for a write, `fallocate`, SETATTR, LINK and a traced seek already have that lock.

**Wrong guess.** A limit of 2 s for every wait still failed 1 of 4 runs on overloaded cores. A traced read, which cannot hold the lock, now waits for up to a minute.

**Still open.** `fcntl` sends no request, so the first append of an open is unknown to the mount. Other calls may hold the lock themselves, and raise the size without the child after 2 s.
`client/follower-reads-first-cached-append` is the intermittent failure for a first append (2 of 3 runs).

**Cost.** For such a file, one child process for each raise. An untraced `SEEK_END` after another host's append takes 2 s.

**Test.** `client/follower-reads-cached-append-on-linux-6-1` failed 2 of 3 runs before, and passed 5 of 5 after.
Later, at a load average of 100 on 32 cores, it failed 4 of 6 runs, so the fix is incomplete and the test is marked as an intermittent failure. The cause was not determined.

**Later.** These scripts pass since [a redesign](cached-read-write-opens.md).
