# ENOSPC although space was about to be freed

Found by reading, as the remaining cases of [three](early-enospc-after-deletion.md) [earlier](stalled-deletion-gives-enospc.md) [fixes](stale-refusal-gives-enospc.md).

| Case | Fix | Test |
|---|---|---|
| The trash that a writer needs is on an offline server. | The writer waits while the sizes of those files cover the deficit. | `mds/offline-trash-gives-enospc` failed before. |
| A writer took over the refusal of another that had given up. | A wait belongs to one client and one file. | `TestCensusRefusesNoOtherWriterOfItsFile` |
| A deletion counted for 6 s from its start, however long an overloaded server took to run it. | It counts until 6 s after it has run. | `TestDeletionCountsUntilAWhileAfterTheServerHasRunIt` |
| A deletion did not count on a server whose report of being full was late. | It counts on all servers of the file, if one is full. | None |

The last two rows are the causes that reading found for one failure of `mds/write-after-deletion-gets-enospc` on an overloaded machine. That failure has not been reproduced, so neither is proved to be its cause.

**Rejected.** Counting all bytes since the queue of deletions was last empty, as was done for offline servers. Under steady deletions that sum never ends, so a writer would wait without a purge.

**Cost.** An offline server cannot tell which blocks snapshots share, so a true `ENOSPC` can wait for its return.
