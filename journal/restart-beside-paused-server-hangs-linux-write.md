# Linux writes hang at a paused data server after an MDS restart (open)

**Found by** the second independent test of the fixes for Linux handovers.

**Symptom.** 7 or 8 of 12 writers on Linux 6.12 were still blocked after 80 to 150 s, although every file had been repaired. Without the restart they took 2 s.

**Probable cause.** Only a recall cancels the pending calls, and the restarted MDS knows no layout to recall. The paused server's kernel
keeps the connection open.

**No fix was tried.** The MDS could recall all layouts of a Linux host after a restart, while a data server is unreachable.

**Test.** `linux/restart-beside-paused-server-hangs-linux-write` is an intermittent expected failure. It failed 3 of 3 runs, and 1 of 1 at
ae3ff52. It passed 3 of 3 at 901c34f.
