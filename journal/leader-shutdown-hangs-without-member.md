# A leader hung after SIGTERM while a member was down

**Found by.** The independent test of the operator's tools.

**Symptom.** The leader closed its ports but did not exit. A member replacement stalled clients for 41 s. Release 573aadc exited.

**Cause.** Each connection waited for its pending commits. Those needed witnesses, whose connections the signal had closed.

**Fix.** The signal also stops the store, which fails every wait for a commit. Keeping the witness connections open instead would still hang
if the data servers stop first.

**Cost.** None: the replies of those commits could not be sent.

**Tests.** `mds/leader-shutdown-hangs-without-member` failed in 3 of 3 runs before the fix, and passed 3 of 3 with it.
