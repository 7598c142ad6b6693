# cp wrote into a FIFO inside its destination

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** If a FIFO had become a regular file since the last pass, cp hung and ignored SIGTERM.

**Cause.** Every target that was not a regular file was opened as a stream, and that open ignored the context.

**Fix.** A recursive copy streams only to the destination itself, and replaces any other such target. A signal ends the wait
for the other side of a FIFO.

**Tests.** `access/update-hangs-on-former-fifo` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestInterruptEndsWaitForReaderOfFIFO` covers the signal.
