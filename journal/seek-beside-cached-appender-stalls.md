# Calls under the inode's lock wait for 2 s beside a cached appender

**Found by** the independent test of the [fix for misplaced cached appends](follower-reads-cached-append.md), which caused it.
After another host's append, `fsetxattr`, `fremovexattr` and an untraced `SEEK_END` each take 2 s. Their results are correct.

**Cause.** They send a GETATTR under the inode's lock. Its raise of the size waits for a child that needs that lock, until `inodeLockTimeout`.

**Open.** No time was left for an attempt. A revert would bring back wrong bytes, which is worse.

**Test.** `client/seek-beside-cached-appender-stalls` is the expected failure (2 of 2 runs).
