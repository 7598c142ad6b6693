# The checker made no appends or exits through Linux

- **Found by** the review of the tests after the independent test of the Linux client, whose finds the checker had all missed.
- **Cause:** one process on each guest made all calls, and Linux ran no test case with appends.
- **Fix:** the test case `jobs` in `TestCheckerPassesWithLinuxJobs` has appends, `fdatasync`, exits without `close`, a follower, and two processes on one file.
- **Runs:** seed 1 passed with 20 and 100 s of faults, seed 3 with 100 s, and seed 4 with 140 s and buffered jobs. Each completed only 4 to 6 such test cases, at a load average above 100.
  Seed 2 failed because its server program was rebuilt with another record format in mid-run.
  `TestCheckerPassesThroughMounts` passed seeds 10214 and 10226 with 120 s, which [had once hung](final-check.md).
- **What remains:** the timeout of 3 minutes still passes calls that wait for a mark, which took up to 97 s. Two runs of the default 20 s had no fault after the first restart.
