# Counting repairs before they are queued

The scan of a dead server writes a record for each file, and repairs run beside it. `status` counted only the queue, so it showed 259 to 12,000
pending repairs while about 3 million remained.

| Option | Verdict |
|---|---|
| The server's last object count | Unknown after an MDS restart, and it has no sizes. |
| Count the keys of the server's index | A file on two dead servers counts twice. |
| Extend the census of offline files (kept) | It already reads those records, only on request, and counts each file once. |

While a scan runs, `status` shows the larger of the queue and the census, less the repairs completed since. `is_lower_bound` marks a census that has not ended.
`TestStatusCountsRepairsThatAreNotYetQueued` gets 3,000 of 3,000; without the change it got 670 and 746 in two of three runs. The case of 3 million files was not run again.
