# Truncates on two hosts give SIGBUS and EINTR

**Found by** an independent test of the FUSE mount, on ordinary mounts of Linux 7.3 without a fault. Two hosts keep calling `ftruncate`, never below a header
of 50 bytes. On the host that extends the file, a mapping of that header gets SIGBUS, and reads give `EINTR`.

**Cause.** It is the error that [ends the deadlock of a short READ](truncates-on-two-hosts-block-reader.md) with a local truncate or `fallocate`.
A page fault turns it into SIGBUS. A successful reply would let other readers get zeros beyond the end of the file.

**Open.** No time was left for an attempt. A revert does not help: before that fix, the calls blocked and the mapping got SIGBUS too.

**Test.** `client/truncates-on-two-hosts-give-sigbus` is the intermittent failure. Each run makes calls for 25 s; the machine was overloaded.

| Version | Runs with SIGBUS | Reads with `EINTR` |
|---|---|---|
| Current | 4 of 4 | 31 of 2,553, in the three runs that counted all reads |
| Current, with a local `fallocate` instead | 2 of 2 | 9 of 624 |
| c1e628e, before that fix | 2 of 2, each of about 5 minutes | 1 failed read, with an unrecorded error |
| 573aadc, whose reads [can return zeros](read-beside-truncate-gives-zeros.md) instead | 0 of 1 | 0 |

The independent test got SIGBUS in 3 of 3 runs, one of them on 6.12, and `EINTR` for 9% of the reads of a stress test with `fallocate`.

**Fixed later** by [lending the lock of a SETATTR](cache-guard.md#truncates).
