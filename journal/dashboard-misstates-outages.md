# The dashboard and `status` misstated outages

Found by the independent test of the dashboard, in a browser, on three members and 12 data servers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A later leader showed its downtime as not recorded. | Only the command filled gaps. | Every member takes its gaps from the leader. | `TestFollowerTakesHistoryOfItsDowntimeFromLeader` |
| A paused or cut-off follower recorded an outage of the MDS. | Each failed poll counted. | A poll that outlasts its timeout by a second is dropped. The leader's record replaces a member's failed polls, if it has no gap there. | `TestPauseOfSamplerIsNoOutage`, `TestMemberReplacesFailedPollsOnlyByLeadersRecord` |
| "Unreachable" with a leader and online servers, without a majority of the witnesses | The status was skipped after the first failed call. | The status comes first. | `TestDashboardSaysWhyNoMemberLeads` |
| A timeout at the only running member | It held each connection for 10 s. | After 1 s it names the members that it cannot reach. | The same |
| Both followers were "partitioned" after a restart. | A follower's report of its new link was still in transit. | The status waits up to 0.5 s for it. | `TestStatusAwaitsMissingLinkOnlyBetweenReachablePeers` has the rule. The race itself has no test. |
| A term was listed twice. | A member had noticed it later than the command. | The present term is not taken again. | `TestTermThatMemberNoticedLaterIsListedOnce` |
| A minute's mean was three times too high, and 2 s were a red minute. | Failed polls had no rate, and a minute had one flag. | The counters of the data servers span the outage, and a minute keeps its ranges. | `TestMinuteHasMeanOfItsOutageAndItsDuration` |
| The wrong client of a user | The client of the peak second was named. | The client with the most load in that minute is. | `TestMinuteNamesClientWithMostLoad` |
| An old zoom was empty. | A minute's sample has the time of its end. | The period extends to that end. | `TestOldZoomShowsItsMinute` |
| "repairing" without a mirror online; "no such file" for `mirrorfs:/PATH`; "Disconnected" for `?span=1d` | The order of two cases; a missing conversion; one handler for all errors | Each is corrected. A bad span gets its own message beside the cluster's state. | `TestDashboardExplainsUnavailableFileAndBadPeriod` |
| No zoom by touch | The browser took the drag for scrolling. | `touch-action` | `TestDashboardZoomsByTouch` |

Counting an outage's seconds as zero was rejected, because clients go on reading and writing at the data servers without the MDS.
Asking the followers for their histories was rejected, because they forward each operator connection to the leader. So a member that leads at once after its return
still has its gap, which is shown as not recorded.

**Cost.** A member fetches the leader's history once after each failed poll or gap. `status` takes 0.5 s longer while the followers are really partitioned. The history file has one more field, which
earlier releases ignore. Nothing was timed.
