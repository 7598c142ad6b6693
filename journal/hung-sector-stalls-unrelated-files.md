# One hung read stalled unrelated files

**Found by.** The independent test of the core.

**Symptom.** Reads of one sector hung while all other I/O completed. An append to that file waited without end, and after a snapshot so did a truncate of another file. The server stayed online.

**Cause.** The read holds its object's lock, and a fence that waits for it holds up the server's only batch. Only syncs were watched.

**Fix.** A read that is older than 10 s, plus 100 ms for each concurrent read, counts as a hung sync, so the server is down until it returns.

**Cost.** One hung sector takes its whole disk out of service meanwhile. Two atomic additions for each read. Not measured.

**Tests.** `ds/hung-sector-stalls-unrelated-files` fails on 4edff959.
