# A close during a canceled lock call left a lock held

**Found by** the independent test of [the earlier fix](canceled-lock-releases-held-lock.md). An owner held a lock through one `File`, its `Lock` through
a second was canceled, and it closed the first. After 3% to 4% of such closes the server kept the lock, and `Unlock` returned nil without releasing it.

**Cause.** The server executed the LOCK first, which bound the owner's ranges to the second open. The client applied the CLOSE reply first, and removed its record of them.

**Fix.** If the LOCK reply has the stateid that the owner had when the request was sent, the client restores the ranges. The undo of the canceled call then releases them.
No attempt failed.

**Test.** `client/close-during-canceled-lock-keeps-lock` failed 3 runs of 3 without the fix, and passed 6 of 6 with it.

**Cost.** No new wait. In this order of replies the release follows the LOCK reply, so `Close` can return before it.
