# Restores and new limits exceed a quota

**Found by.** Reading the manual, which lists these cases as limits.

**Not fixed.** In each case the bytes exist already, so the limit could hold only by withholding or discarding them.

| Case | What a refusal would do |
|---|---|
| A new or lower limit beside a writer | Discard writes that were accepted under the former limit. A limit below the usage is valid anyway. |
| `snapshot restore` | Leave the tree half restored. It adds the old files before it removes the newer ones, so even a tree that fits could fail. |
| `trash restore` | Break scripts that follow the manual, and leave a deleted file to expire because its space has been used again. Both commands need the cluster key, which can also raise the limit. |

**Attempt.** A build admitted each restored file as a rename into its quota is admitted, and passed both scripts below. But a tree of 8 MiB under a limit of 10 MiB then stayed half restored, because its newer
file of 8 MiB still counted, and was deleted afterwards. `operator/trash-restore-to-fails-at-file-limit` failed too. An undo that fails when it is needed is worse than a usage above the limit, which stops further writes.
A check of the whole tree beforehand could not hold either, because clients keep writing during a restore.

**Tests.** `operator/restores-exceed-quota` and `operator/snapshot-restore-exceeds-quota` are expected failures, and `TestWriterWithOlderLayoutExceedsNewLimit` requires the present result of a new limit.
A removed file after a [second restart](removed-file-fills-quota-in-grace.md) is fixed.
