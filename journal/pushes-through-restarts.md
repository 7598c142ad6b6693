# Pushes through an MDS restart, and idle files after a fault

## A mapping missed an `msync`

**Problem.** An independent load test saw it once, 3.2 s after an MDS restart. A sharper workload showed it at 16 of 18 restarts: three mounts store to
their own pages of eight files, and another process on each mount compares its mapping with the last returned `msync` every 2 ms.

| Cause | Found by | Fix |
|---|---|---|
| RECLAIM_COMPLETE ended a mount's grace before the pushes of the same compound were queued, so a writer's confirmation overtook them. | Reading | Confirmations wait for those pushes. |
| The reply to a commit was lost with the MDS. After another host's write, its repetition was a COMMIT_SUPERSEDED, which pushed nothing. | A trace | It pushes the whole file. |
| A reclaim got a push if the ctime was in this term. But a commit takes the ctime from its write, which can precede the restart. | A trace | The leader keeps the set of files that changed during a mount's grace. |
| A commit returned with a reminder, and the restart discarded its undelivered push. | Reading | AWAIT_PUSHES repeats the push after a lost session. |
| A push that reads its file waited through the outage, and timed out after 5 s. That revokes nothing beside `O_RDWR`. | Warnings in the log | The timeout counts only time without an outage. |
| A reclaim's push could follow that of a later change, and then counted as that later one. | Reading | A late push is pending for every confirmation. |

**A wrong guess.** The first cause looked sufficient. With it and the fourth fixed, 9 of 12 restarts still gave old data. With all six fixed, none of 27 did, at outages of 0.2 to 5.9 s.
`TestSyncFollowsItsPushThroughRestarts` failed in 3 of 3 runs without the second fix, 1 of 3 without the third, and 0 of 4 without the first, which thus rests on reading alone.

| Option not built | Reason |
|---|---|
| The mount fetches each open file's attributes after a recovery | Each restart would cost a GETATTR for each open, and one that waits for a dead writer would revoke its file. |
| Each reclaim gets a push | A writer would take its own unanswered commit for another host's change, and drop its pages. |
| A commit waits for an undelivered push itself | It would hold the other files of its compound for up to 5 s. |

## Idle files

The [guard](cache-guard.md) left the revoked size until the next READ, so `FIONREAD` gave 0 and a `statx` without a request 2^62 for as long as the descriptor was idle.
The mount now restores each revoked file once it has a lease. The revoked size keeps the low 32 bits, so `FIONREAD` is right during the outage too.
That `statx` cannot be: it returns the size that must make a transfer at the old end send a READ.

A mount that had lost a lock had lost its open too, and so got no push. Its cached `O_RDWR` descriptor kept the old pages. It now drops them when the reclaim is refused.
