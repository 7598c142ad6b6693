# The checker's mutants escaped at random

**Found by** a run of CI, in which "repair a cleanly reclaimed file" was not detected.

| Cause | Fix |
|---|---|
| That mutant changed only a reclaim without a layout, which a Go client makes only if the restart meets a release. | It adds evidence to both kinds of reclaim. The staged restart always has such a file. |
| A run ended at its first violation. A mutant can break several promises, so another one could come first, as in "skip the fence". | With `-expected-violation`, other violations are only logged. The test must then fail by the expected one alone. |
| Three mutants ran under the random faults, although the first restart detects them. | They use the staged restart. |
| The staged late write depended on two delays of 50 ms. "Admit a fenced write" escaped in 1 of 6 runs. | The client dies once its write is held back, and the late connection ends after the server's reply. |
| The staged restart watches for 300 ms for what must not happen, so a starved mutant can act too late. | It is staged up to 5 times. No measured run needed that. |
| The cache's lease of 100 ms could end before a test read the stale value. Two of those seven mutants each escaped in 1 of 5 runs, at a load average of over 500. | These mutants also get a lease of 4 s. With only that patch, their six tests pass. |

**Failed attempt.** Revoking the intent in both kinds of reclaim was missed in 2 of 4 runs, because the checker stopped at another violation. One of those was `ErrAppendInterrupted`, which was not traced.
That mutant revokes a writer that still has its layout, and reserves it no grant, so it can cause that error by itself.

**Measured**, on 4 cores with 4 to 6 clusters at a time, at load averages of about 220:

| Mutants | Runs of each, all detected | Longest run |
|---|---|---|
| Nine of the staged restart | 6 | 30 s |
| "Admit a fenced write" and "invent an error report", after their fixes | 12 | 8 s |
| The three with client faults, which are still random and now get 6 minutes | 8 | 31 s |
| The 13 of `test/promises`, three of the write-back and that of the benchmark | 6 | 34 s |
| The 14 of the cache's simulation, the four of the flush barrier, and four others | 5 | 95 s |
| The cache's seven on a cluster, after their fix, with 14 clusters at a time | 10 | 96 s |
| Ten of the races and eight of TLS | 4 | 183 s |

The simulations have fixed seeds, so their mutants do not depend on timing. "Forget a revocation at a restart" needs the test's kill within 5 s of the revocation.
