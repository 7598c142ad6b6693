# A truncate ran after its lock was lost

**Found by.** The independent test of the clients.

**Symptom.** A lock holder called `ftruncate` during a cutoff. On its return another host took the lock and saved a write, which the waiting truncate then erased.

**Cause.** The call checked its file only before it waited. After the recovery it was built again with the stateid of the reclaimed open, although the lock was lost.

**Fix.** Each attempt of a truncate, allocation, clone or other change through an open file checks that file. That costs one more use of its mutex.

**Test.** `client/lost-lock-holder-truncates`.
