# Sequence witnesses that returned late confirmed nothing

**Found by.** The independent test of the server fixes, as a regression of [the rule for dead mirrors](old-disk-replaces-dead-mirror.md).

**Symptom.** All data servers lost power while Linux was writing a file. One mirror returned intact, and the other never did. The
witnesses returned after `dead-server-timeout`, but the file still waited for `accept-unsaved`.

**Cause.** The check of a finished run counted a witness that had only timed out as lost, and recorded the run as unconfirmed for good.

**Fix.** Only a witness that is declared dead, replaced or damaged is lost. After a timeout the check stays open, but no longer counts as
pending. Repairs therefore decide as before, and `status` offers `accept-unsaved` and names the missing witnesses. Before the timeout
it names them too; it used to call the running server unreachable.

**Rejected on paper.** Leaving the check pending. A repair that only prefers a confirmed mirror would then wait without a limit.

**Cost.** A server gets no new witnesses while its check is open. Until the missing ones return or are declared dead, its Linux flushes need the MDS.

**Tests.** `linux/late-witness-confirms-nothing` failed 1 of 1 runs before the fix. `TestLateWitnessesConfirmOnlyIntactDisk` also has an old disk.
