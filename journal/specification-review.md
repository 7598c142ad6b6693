# Review against the specifications

An independent reading against the invariants, the contracts of Pebble, raft, go-fuse and fsync, and
the layout, recovery, session and data server rules of RFC 8435, RFC 9737, RFC 8881 and RFC 1813. It
looked for lost data, wrong answers, deadlocks and unbounded growth. The rules were applied from the
reviewer's knowledge and the citations in the code, not by a clause-by-clause comparison with the texts.

It covered `mds/{layout,filestate,fleet}`, and the main paths of `mds/{repair,metastore}`, `ds`,
`objectstore`, `client`, `nfs4client`, `mirrorio` and `fusefs`. It did not cover `ds/mirrorcopy`, the
raft transport, rebalancing, restore, the client's locks or the mount's name operations.

## Faults fixed

Each test failed without its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| **Saved data was lost.** A truncated a file, B saved data, and a restart lost A's reply. A's repeated truncate removed B's data. | SETATTR had no replay record. | It has one, in the batch of the change. So has an OPEN that truncates. | `TestInterruptedTruncateSparesLaterWrites` |
| **A reader got zeros that the file never held**, if a truncate's cut reached the mirror before the recall reached the reader. For a verified file the read counted as damage. | The data server filled a short object up to the size in the handle. That also disabled the Go client's own check of short reads. | If the object's minimum epoch is above the handle's, missing bytes give STALE. Reads through the MDS use the same rule. | `TestReaderThatMissesATruncateGetsNoZeros`, `TestCutBytesAreNeitherZerosNorDamageForAnOlderReader` |
| **A power loss soon after the first start could lose a whole store**, of a data server or of the MDS. | A store synced only the parents of directories that it had created itself. Its callers create them first. | A new store syncs all its ancestors (`internal/durabledir`). | `TestStoreInAnUnsyncedDirectorySurvivesPowerLoss`, in both stores |
| A data server reported a log position up to a second older than the one it knew (invariant 10). | It reported the stored position. | It reports that of the latest probe. | `TestProbedHistoryIsReportedAtOnceAndPersistedInTheBackground` |
| A root Go client kept set-ID bits when it wrote for another user. | Batched commits carried root's credential. | Such files' commits go in a second batch, as the user nobody. | `TestNamespace/OnlyAnUnprivilegedWriteClearsSetIDBits` |
| A client whose packets to one data server were dropped waited for two 10 s timeouts. | The second connection had the full timeout again. | After a timeout, a connection must answer NULL within 2 s. One run stalled for 13.1 s. | `TestSilentServerFailsSoonerTheSecondTimeAndCanReturn` |

`mirrorio.WriteUnstable` and `Commit` had no caller and are removed.

## Reported gaps

- **An MDS image from the last 200 ms is not recognized as old**, or from the last 1.2 s if every
  data server also crashes. A rename or a layout commit involves no data server, so closing the window
  would add a data server's sync to each commit. With three members, the other two know of every
  commit. A single member's directory must be restored only with the restore command.
- **A partition between the MDS and one data server** now has a test, for both directions and for
  each alone, with old readers, live writers and an MDS restart. It found no fault.
- **The first 10 s of the stall remain.** A NULL call waits behind the writes of its connection, so a
  shorter limit would take a busy disk for a lost path and move its files.
- **A creating OPEN whose reply is lost** opens the file of its first attempt. New tests cover mode 0444
  and the truncation of an existing file.
- **`space_used` counts holes** (RFC 8881 section 5.8.2.35), so `du` is too high for sparse files. Only the
  data servers know the number, and only after a verification. A stale low value would be worse: `tar -S`
  has skipped the data of files with no blocks.

## Weaknesses that remain

These come from reading. None was reproduced.

- Deletion records for a server that never returns are never removed: one key for each object that it held.
- A rolled-back data server can advance its sequence number by cleaning while it waits for admission.
  If it restarts again first, a rollback of a few frames is hidden. Since fixed: the server keeps its
  first sequence number until it is admitted.
- On a file system without `O_DIRECT`, a data server that restarts after a failed sync can replay
  blocks that are only in the page cache. Their checksums fail once they are evicted.
- If a restart loses the reply to a commit that also returned the layout, the Go client writes the same
  bytes again. That is before its Sync returns, but it can overwrite another client's concurrent write
  to the same range. Locks and appends are not affected.
