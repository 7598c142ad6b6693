# drain did not drain a server that had timed out

**Found by.** The independent test of the operator's procedures.

**Symptom.** The command called a long offline server empty. When it returned, it was active and received new files.

**Cause.** The command skipped every dead server, and the status did not tell a timeout from a declaration.

**Fix.** The status has `timed_out`, and such a server is set to draining. So is a store that appears under the name while
the command waits, as after the replacement of a disk. `remove-server` no longer advises a drain for a dead server.

**Tests.** `operator/drain-ignores-returning-server` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
