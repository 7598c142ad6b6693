# A Linux host's change could run twice after a long partition

- **Found by** reading the code; see [the limits of replay records](exactly-once-across-restart.md#limits).
- **Cause:** the record of a change was deleted one to two hours after its session. Linux retransmits after any time, and repeats the change after `NFS4ERR_BADSESSION`.
- **Fix:** a Linux host's records stay until it has made a change on a new session. Beyond 262,144 records of hosts that have not returned, random hosts lose theirs.
- **Cost:** the record has a new flag, and version 2. Records of version 1 keep the old lifetime.
- **Test:** `TestReplayRecordOfALinuxHostLastsUntilItsReturn`. It was not reproduced with a kernel.

The two related cases of a create were [fixed later](linux-create-runs-twice.md).
