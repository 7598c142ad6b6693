# Restores and new limits exceed a quota

**Found by.** Reading the manual, which lists these cases as limits.

**Not fixed.** In each case the bytes exist already, so the limit could hold only by withholding or discarding them. This was judged by reading.

| Case | What a refusal would do |
|---|---|
| A new or lower limit beside a writer | Discard writes that were accepted under the former limit. A limit below the usage is valid anyway. |
| `snapshot restore` | Leave the tree half restored. It adds the old files before it removes the newer ones, so even a tree that fits could fail. |
| `trash restore` | Break scripts that follow the manual, and leave a deleted file to expire because its space has been used again. Both commands need the cluster key, which can also raise the limit. |
| A removed file that is reclaimed after a [second restart](removed-file-fills-quota-in-grace.md) | Lose an open file. It is uncounted only until its close. |

**Tests.** `operator/restores-exceed-quota`, `operator/snapshot-restore-exceeds-quota` and `access/second-restart-uncounts-removed-file` are expected failures.
