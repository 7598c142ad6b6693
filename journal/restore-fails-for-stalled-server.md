# A restore failed for a data server that stalled for 3 s

- **Found by** a run of the operator's scripts in which random processes were stopped for up to 3 s.
- **Symptom:** `restore` said that a running server does not answer, and suggested to skip it. It changed nothing.
- **Cause:** one timeout of 3 s covered the connection, and also the second for which a server remembers the probes of the stopped MDS.
- **Fix:** the connection has 15 s. A server must report probes in about 30 consecutive replies, over 3 s, to show a running MDS.
- **Cost:** a silent server delays a restore by 15 s instead of 3 s, also if it is skipped.
- **Test:** `operator/restore-fails-for-stalled-server` failed its one run before the fix.
