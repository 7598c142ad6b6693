# A rewritten file keeps its lost flush (open)

- **Found by** the independent test of the operator's tools.
- **Symptom:** a lost flush leaves an empty file. After `test -s output || job >output` on a Linux host, the alert and the health "At risk" stay.
- **Cause:** only a truncate to 0 or a removal ends the record. `nfs_setattr` drops a size that equals the cached one, and `nfs4_proc_setattr` drops the times of an open, so Linux sends no SETATTR.
- **Why no server can fix it:** `job >>output` then sends the same requests. That file still lacks the lost bytes, so its alert must stay.
- **Test:** `linux/rewrite-keeps-lost-flush` failed its one run, and is marked as a known failure.
- **Not built:** `NFS4ERR_STALE` for the OPEN would make Linux repeat it by name, with the size. An open through `/proc` or a bind mount has no name, and would fail.

## The timeout of its script

The script timed out in 2 of 2 full CI runs, and in 2 of 2 runs at a load average above 120. Our guesses, the wait for a killed write and a race with the guest's death, were wrong.

- **Evidence:** `explain` showed the write intent of a former client.
- **Cause:** the MDS still held the dead host's LAYOUTGET when `evict` ran. A returning DS then let that request take the intent, and the lookup of the host's
  certificate failed after the grant. The release of a client finds its intents by their layouts, so this one blocked all writers until the next restart.
- **Fix:** the lookup precedes the grant, also for an indirect layout. `TestClientThatIsEvictedDuringLayoutGetLeavesNoIntent` fails without it.
