# A surviving Linux writer blocks the readers of the only mirror

- **Found by** the independent test of the sequence witnesses. Release 573aadc has it too.
- **Symptom:** all servers crash, and one data server of two stays down. While a Linux host repeats its write, another client's read has not returned after 200 s.
  It takes 8 s if that host has died.
- **Cause:** readers wait for an interrupted flush, which waits for the second server.
- **Test:** `linux/live-writer-blocks-sole-mirror` is an expected failure. The finder's version, with a longer timeout, failed 3 of 3 runs.

## Failed attempt

A build let readers pass a mark while its host's flush was delayed and a mirror was down. The script passed, with a read after 8 s.
But `linux/sole-mirror-hides-closed-write` then read the file without a write whose `close` had succeeded. It passes without that change. Each ran once.

## Why it stays

In one script the job still waits in `write` on a mount with `sync`. In the other its `close` has succeeded on a mount without it. The servers were down for both calls.
Afterwards both hosts reclaim the open and repeat the LAYOUTGET of a flush, and no request shows the mount option. The old content is right only in the first case.
The new content exists only on the host, whose flush cannot finish on one server without giving up the second copy. So the reader must wait in both.
