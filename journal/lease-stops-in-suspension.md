# A client's lease did not age while its host was suspended

**Found by** a reading of the code. It was not reproduced on a suspended host.

**Cause.** `AwaitLease` measured the lease with the monotonic clock, which stops during a suspension. After one, the client could
use an expired lock or layout without asking the MDS.

**Fix.** The lease's age is the larger of the monotonic and the wall-clock time, as for the metadata cache. A forward step of the
clock costs one renewal.

**Test.** `TestLeaseAgesWhileTheHostIsSuspended` moves only the recorded wall-clock time.
