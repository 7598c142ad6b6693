# A restart during a downgrade cost a Linux host its lock

- **Found by** an independent test of the Linux client.
- **Symptom:** the MDS crashed before its reply to a downgrade arrived, and another host took a read lock. The Linux host's reads then gave `EIO`.
- **Cause:** Linux reclaims the write lock before it repeats the downgrade, and that reclaim conflicted.
- **Fix:** a Linux host's conflicting reclaim gets its recorded locks instead, if they cover the range. A restore removes those records.
  The same script with an unlock in place of the downgrade passed one run without the fix, so unlocks have no such rule.
- **Cost:** none.
- **Tests:** `linux/restart-in-downgrade-loses-linux-lock` failed 1 of 1 runs before, and then passed 3 of 3 on 6.12 and 1 of 1 on 6.1.
  `TestConflictingReclaimOfLinuxGetsItsRecordedReadLock` has the refusals.
