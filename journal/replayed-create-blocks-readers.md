# A create that was answered on a lost session blocked readers for 80 s

- **Found by** the independent test of that answer, of which it was a regression.
- **Cause:** the host does not learn of the restart from that answer. Its first flush therefore got `NFS4ERR_BADSESSION`, which marks the file.
- **Fix:** that flush gets `NFS4ERR_LAYOUTUNAVAILABLE`, like one of a contended file. Linux then sends WRITEs, which it repeats after its reclaim.
- **Failed attempt:** doing so only if the host has no layout on record. The create had granted one, in the reply that was lost.
- **Cost:** Linux writes that file through the MDS for up to 120 s.
- **Test:** `linux/replayed-create-blocks-readers`. The read took 80 s with the failed attempt, and 0 s with the fix.
