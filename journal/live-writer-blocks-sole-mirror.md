# A surviving Linux writer blocks the readers of the only mirror

- **Found by** the independent test of the sequence witnesses. Release 573aadc has it too.
- **Symptom:** all servers crash, and one data server of two stays down. While a Linux host repeats its write, another client's read has not returned after 200 s.
  It takes 8 s if that host has died.
- **Probable cause:** readers wait for an interrupted flush, and that wait does not age while the flush waits for the second server.
- **State:** open. No fix was tried, for lack of time. Readers could pass while the writer lacks a server, if that exposes no part of the flush.
- **Test:** `linux/live-writer-blocks-sole-mirror` is an expected failure. The finder's version, with a longer timeout, failed 3 of 3 runs.
