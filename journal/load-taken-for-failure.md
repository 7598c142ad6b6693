# Under load, running data servers were taken for offline

**Found by** the independent run of the nightly benchmark with 6,000 clients:
`bench nightly --clients 6000 --open-files 125000 --data-servers 30 --rate 30000 --duration 30s --grace-period 15s --faults mds-restart --seed 32522`.

**Symptom.** The final check reported "the mirror on dsN is unavailable" for hundreds of files, and sometimes wrong bytes.

**Cause.** In one run of 573aadc on a busy machine, the MDS declared a running server unreachable 35 times.

- 19 times the probe ended in under 1 s, because no TCP handshake had shown the host to be alive. Starved goroutines of the MDS
  observe a handshake as late as a reply, and a full accept queue drops it. Which of the two applied was not traced.
- The other 16 used the whole timeout. That is five times as long while a quarter of the servers are late at the same moment, but they were late in turn.

**Fix.** A host whose kernel has acknowledged the probe is not silent, and the MDS reads that from its own kernel. A late server now
counts for 10 s toward the longer timeout.

**Cost.** For 10 s after many servers were late, a real failure takes up to 5.5 s to detect. A host that loses power between its
acknowledgment and its reply takes 1.1 s instead of 0.4 s.

**Runs.** Alternately, on an idle machine with 32 cores:

| Commit | Errors | Wrong bytes | Saved writes/s | Longest stall, s |
|---|---|---|---|---|
| 573aadc | 1,898; 665; 1,275 | 319,488; 0; 126,976 | 29,984; 29,984; 29,966 | 7.1; 3.7; 3.7 |
| cffd6e3 | 0; 0; 0 | 0; 0; 0 | 29,988; 29,987; 29,987 | 4.2; 4.1; 3.8 |

**The wrong bytes.** The check counted every byte of a file as wrong if no mirror returned it, which is the case while both of its
servers count as offline. That fits the runs: 665 errors gave none, and two to three times as many gave some. The last section confirms it.
A build of 573aadc that reads such files again ran twice on a busy machine, and had no unread file. The report now has
`unread_byte_count` beside `wrong_byte_count`, which still includes those bytes.

**Tests.** `TestProbeTimeoutIsLongerAfterServersWereLateInTurn` and `TestHostThatAcknowledgesTheProbeIsNotSilent` fail with their rule removed.

## Six alternating runs at 892ac54

The machine was not idle: its processors waited for their host for 125 to 1,226 s in each run. Release 573aadc failed 5 of 6 runs, four
of them with unavailable mirrors. 892ac54 failed 2 of 6, with 646 and 742 order violations and 3 accounting errors each, but no error or wrong
byte. One run of 573aadc failed in the same way. In all three, copies began before the end of grace. A [late restart](late-restart-gives-false-violations.md)
of the benchmark gives that result.

## Six alternating runs of the product of 497de14

The processors waited for their host for under 5 s, except in the first pair (83 and 16 s). 497de14 passed 6 of 6. Release 573aadc failed 5 of 6,
with 176 to 1,178 errors. Its check was built to read every file with a wrong byte again, but no run counted one.

In three more pairs, 9c0a2dd passed 3 of 3. Release 573aadc failed 2 of 3, with 384 and 2,117 errors, and again counted no wrong byte.

## Six alternating runs at 8654bc4

8654bc4 passed 6 of 6, and 573aadc failed 4 of 6. The processors waited for their host for 16 to 338 s in the first five runs.
**No byte was lost.** Two runs of 573aadc met 128 files with 1,818,624 unread bytes and none that differed. A second read returned all of them correctly.
