# A closed and removed file caused EDQUOT

**Found by.** The independent test of ordinary use.

**Symptom.** A job that wrote, closed and removed one file at a time got `EDQUOT` for up to 44 of 50.

**Cause.** A removed file counts until its last close, which a mount sends up to 10 ms after `close` has returned.

**Fix.** A request that would fit without the quota's removed files waits up to a second for their closes. Emptying the
mount's queue at each unlink would miss the kernel's asynchronous release, a removal by another host, and older mounts.

**Cost.** `EDQUOT` comes a second later if a removed file that is still open holds the space.

**Tests.** `user/removed-file-causes-edquot` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestQuotaWaitsBrieflyForCloseOfRemovedFile` covers the end of the wait.
