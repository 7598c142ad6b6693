# An old disk replaced an intact mirror that returned late

**Found by.** The independent test of the core.

**Symptom.** Linux synced a write during an MDS outage. One mirror returned with an old disk, which its sequence witnesses revealed. The other was
intact, but down for longer than `dead-server-timeout`. The old disk became the source, reads gave old bytes, and the cluster was healthy.

**Cause.** A source that the witnesses have not confirmed waited for the other mirror only until that was dead, and was then trusted.
A composite of such mirrors had the same rule. The simulation never combines a rollback with a dead verdict on an intact store.

**Fix.** The death of a mirror confirms no other. The repair waits for the witnesses, for the mirror's return or for `accept-unsaved`, as it does when two
unconfirmed mirrors differ. That command now accepts the unconfirmed mirror first if only dead ones have revoked writes.

| Option, judged on paper | Result |
|---|---|
| End the wait only when the operator declares the server dead, or its disk is replaced | Reads then give old bytes without an error. |
| Record a negative answer of the witnesses as a rollback of the whole store | A check also fails if the run is more than 16 restarts old. Two intact mirrors could then both count as lost. |

**Cost.** The record does not tell a disk that was proved old from one whose witnesses are lost. An intact sole mirror of a file that Linux was
writing therefore also needs `accept-unsaved` if two of its witnesses are lost, or if its run had none, as before an upgrade or a restore.

**Tests.** `linux/proven-old-disk-overwrites-late-mirror` failed 1 of 1 runs before the fix. `TestDeathOfOtherMirrorConfirmsNoDisk` has the three ends of the wait, and
`TestCompositeOfUnconfirmedMirrorDoesNotReplaceDeadMirror` the composite.
