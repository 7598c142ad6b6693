# Releasing a shared lock saves no mapped stores

**Found by** the independent test of the clients: a worker stored through a mapping under a shared lock. The next exclusive holder read old bytes,
and the late write-back undid its write.

**Cause.** The mount writes mapped pages back only for an owner that has taken a write lock.

**Failed attempt.** Doing so for every owner passed the test, but [a reader's unlock then lost another process's data](shared-unlock-loses-direct-read.md).
It was reverted, because storing under a shared lock is the rarer use.

**Fix.** A [write-back that drops nothing](cached-read-write-opens.md). The test is `client/shared-unlock-skips-mapped-stores`.
