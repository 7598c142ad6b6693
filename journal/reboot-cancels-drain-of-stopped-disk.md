# A reboot canceled the drain of a stopped disk

**Found by.** The independent test of the operator's tools.

**Symptom.** A disk was drained and then stopped for longer than `dead-server-timeout`. After its host's maintenance it was active and received new mirrors.

**Cause.** The status showed it as dead with `timed_out`, which `set-server-state` takes for a disk in use.

**Fix.** `timed_out` is false for a draining server. Its other user, `drain`, has no need to set that state again.

**Tests.** `operator/reboot-cancels-drain-of-stopped-disk` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
