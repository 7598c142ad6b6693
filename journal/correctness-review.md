# Review of the correctness changes after the first release

The changes from `035220a` to `8d7caba` were read against the invariants. The FUSE and RPC memory changes were not.
Each fault below was confirmed by a test that failed before its fix. Most lay between two mechanisms that were right alone.

| Fault | Cause and fix | Test |
|---|---|---|
| An acknowledged write could be cut off, and its later commit succeed. | A tail that one mirror lacked stayed pending under its writer's next grant, like an announced append. But it can hold several writes. It is now removed before that grant. | `RemovalOfUnmirroredTailKeepsAcknowledgedWrite` |
| After a refused grant and an MDS restart, the next append overwrote a part of a discarded one. | The refusal was not stored. A reserved grant now waits for one verification unless its writer is known to repeat. A reclaimed intent does not wait. | `SizeCoversDiscardedWritesAfterRestart` |
| A connected client got `ErrDataLost`. | A Linux host's mark delayed its reserved grant until the reservation ended. The current writer now passes the mark. So does the GETATTR after its grant or commit, but not one for an open or a lock. | `InterruptedLinuxFlushLetsCurrentWriterFinish` |
| After an append above 1 MiB, a total crash blocked the file while one mirror was absent. | The announcement counted as a commit without receipts. | `AnnouncedAppendIsReadAfterTotalCrashWithoutOneMirror` |
| An MDS restart made busy disks write 288 to 316 MB for 168 MB of data. | The 1.6 s timeout for hung writes also canceled queued ones. The client now polls the change attribute, which a revocation raises. | `SaturatedDisksCauseNoRepair` |
| Retiring a key repaired files that were open for writing. | The closed control connection counted as an outage. It is now dialed again once. | `KeyRetirementRepairsNoFileWithANewLayout` |
| `wait` ignored members and interrupted flushes, and `explain` called such a file clean. | They now report both. | `WaitFailsWhileAMemberIsDown`, `FileWithInterruptedLinuxFlushIsNotCalledSafe` |
| `cp` dropped its target's xattrs, changed its group, and failed at a file limit. | It now overwrites those targets in place. | `Overwrite*` |

## What remains

- Since fixed: a writer that could save nothing for 20 s [lost its unsaved writes](write-relay.md), and continued grace could
  leave [an idle Linux host](per-client-grace.md) only 10 s.
- `cp` needs quota for both copies while it replaces a file.
- `wait` does not wait for a lost flush, which only a user can repair. `status` and `explain` show it.
