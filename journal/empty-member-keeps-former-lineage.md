# An empty member kept what an old member had told it, and the first move stranded clients

**Found by** the independent test of the members. The fourth release has the first and the third too.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `operator/restore-adopts-former-members` | After a restore, a member ignored the next move, so the cluster survived no failure although it had been healthy. | An old member ran briefly, and gave the empty ones its list. They kept it after they had joined the restored log, and its version exceeded that of every later change. | A member with a log discards a list of another lineage, and starts again with its configured members. That also heals an affected member. |
| `operator/restore-waits-for-member-with-former-lineage` | After a restore, no leader was elected until a member was restarted. | That empty member had joined the old member's lineage, and never left it. | While its log is empty, it starts again once only peers of another lineage have a log. |
| `operator/first-move-strands-client` | A mount that knew only the removed member waited without end. | Clients learn only stored members, and the first removal was the first to store any. | It first stores the configured members, and waits for the clients as every later removal does. |

**Rejected.** An empty member cannot ignore its peers' list until it has a log, because it may need that list to reach the leader.

**Tests.** Each script failed 1 of 1 runs before.

**Cost.** The first `member remove` takes 3 s longer.
