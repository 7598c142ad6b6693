# A Linux host's change could run twice after a long partition

- **Found by** reading the code; see [the limits of replay records](exactly-once-across-restart.md#limits).
- **Cause:** the record of a change was deleted one to two hours after its session. Linux retransmits after any time, and repeats the change after `NFS4ERR_BADSESSION`.
- **Fix:** a Linux host's records stay until it has made a change on a new session. Beyond 262,144 records of hosts that have not returned, random hosts lose theirs.
- **Cost:** the record has a new flag, and version 2. Records of version 1 keep the old lifetime.
- **Test:** `TestReplayRecordOfALinuxHostLastsUntilItsReturn`. It was not reproduced with a kernel.

Two related cases stay as they are.

| Case | Reason |
|---|---|
| A create without `O_EXCL` runs again after two lease periods. | The server cannot tell it from a new call after the first was killed, because the bytes are equal. It must run that one. |
| A create gets an empty, unlinked file, because another host has removed it during the partition. | The program sees the same if the reply arrives at once and the removal follows. Without a further open or a lock, Linux need not see the other host's writes. |
