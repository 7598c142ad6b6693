# A returning member discarded an acknowledged change

Found by the diagnosis of recorded failures. One member is down, a `mkdir` succeeds, and all nodes crash. The second member returns from a
volume snapshot, and [must serve](divergent-members.md) beside the third. The first then returned, and discarded the `mkdir` without a report.

## Cause and fix

A member stored the commit index only with its next frame, or after 100 ms. Without it, the entry looks like a proposal that has failed.

A change is now acknowledged once all members hold it, or two have stored a commit index that covers it. The leader asks for that only while a
reply waits. Any two suffice, so a leader with a slow disk delays nothing. The existing comparison then reports the divergence, and the directory keeps the change.

## Tests

`mds/returning-member-discards-acknowledged-change` depends on a race: it failed 1 of 4 runs without the fix on a loaded machine, and passed 10 of 10 with it.
`TestTwoMembersStoreTheCommitBeforeAnAcknowledgment` failed 10 of 10 without it.

## Cost

3,000 sequential `mkdir` calls, three members and three data servers on one machine with 32 cores, three alternating runs. In microseconds for each call:

| | Before | After |
|---|---|---|
| All members up | 1,307 to 1,358 | 1,305 to 1,353 |
| One follower down | 1,217 to 1,358 | 1,751 to 1,901 |

Concurrent load was not measured. The members exchange two new messages. One member alone is not affected.
