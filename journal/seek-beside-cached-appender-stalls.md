# Calls under the inode's lock wait for 2 s beside a cached appender

**Found by** the independent test of the [fix for misplaced cached appends](follower-reads-cached-append.md), which caused it.
After another host's append, `fsetxattr`, `fremovexattr` and an untraced `SEEK_END` each took 2 s. Their results were correct.

**Cause.** They send a GETATTR under the inode's lock. Its raise of the size waits for a child that needs that lock, until `inodeLockTimeout`.

**Fix for traced callers.** The GETATTR of a call that changes an extended attribute raises the size at once. Beside a cached appender, each GETATTR now reads one file in `/proc`.

The independent test of the clients found the same wait for a `touch` by another user than the owner. `utimensat` now counts as such a call.
The fastest of four touches took 2.11 s before, and 0.02 s after. [`chattr`](chattr-waits-for-inode-lock.md) had it too.

**Open for untraced callers.** No time was left for an attempt. A revert would bring back wrong bytes, which is worse.

**Test.** `client/seek-beside-cached-appender-stalls` is the expected failure. Its calls on an ordinary mount of Linux 6.1, `client/setxattr-beside-cached-appender-stalls`,
failed 1 of 1 runs before, and passed 3 of 3 after. Both include the touch.

The shortest of four repetitions, which they took for a while, passed a build that stalled every fifth call. One slow call now extends its series from 5 to 20.
Three slow calls fail, if the same steps on another mount went on meanwhile. A probe on the same mount hid a stall of that whole mount.
