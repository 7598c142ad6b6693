# A delayed request to the operator API ran after its call had ended

**Found by** the independent test of the metadata path.

| Script | Symptom |
|---|---|
| `mds/paused-follower-undoes-saved-write` | A paused follower held a Linux host's indirect WRITE. When it resumed, synced counters went back from 4300 to 100. |
| `operator/delayed-restore-destroys-later-writes` | A request of a finished `snapshot restore` removed files that were saved 10 s later. |
| `operator/delayed-purge-destroys-later-deletion` | A request of a finished `trash purge` destroyed a later deletion. |

**Cause.** The operator's client repeats a call through another member, and a request had neither an identity nor an expiry. The leader recognized only the
last 4,096 indirect writes, and ran what it had forgotten.

**Fix.** Each attempt of a changing call first fetches a ticket (`admin/ticket.go`). A call counts as changing unless its path says otherwise, so a new one is covered.

- The leader runs a request only with the latest ticket of its call, once, within 5 s on its monotonic clock. A ticket that it does not know is invalid, so neither
  an election nor a bounded table can admit an old request.
- An attempt waits for a running one of its call, and gets the final result of an earlier one for 2 minutes.
- A client that gives up without an answer first waits until its ticket has expired.
- A member without a leader refuses `set-server-state dead` once it knows of one. It could keep that for the next election, at any later time. This was found by reading.

| Option not taken | Reason |
|---|---|
| An expiry time in the request | It depends on two wall clocks. |
| Numbering the indirect writes of each data server | It needs state for each run of a server, and covers no command. |

**What remains.** Results are not stored, so an attempt that an election or a timeout interrupts is run again while its command is still waiting. Those calls are idempotent.
A killed command's request can start for up to 5 s. A request without a ticket is still run, because commands and data servers of the previous release send none.

**Tests.** The three scripts failed before the fix. The two commands' scripts now delay each of their requests in turn, because tickets have shifted the numbers.
`TestDelayedOrRepeatedOperatorRequestHasNoSecondEffect` delays, repeats and cuts off every changing call in a seeded order, also across a restart, and counts the executions in the audit log.

**Cost.** One more round trip for each changing call and each indirect WRITE or COMMIT; not measured. An indirect WRITE that is in flight at an MDS crash waits for up to 5 s more.
A data server leaves a paused follower after 5 s instead of 45 s, unless the pause falls between the ticket and the reply. The API has the new call `/v1/issue-ticket`.

## A declaration before the election

A member without a leader keeps `set-server-state dead` in memory, and forwards it to the next leader that it sees. If it was paused or cut off meanwhile, that undid a later `active`.

Each server's record now counts the operator's commands. Unless the member has won the election itself, it drops a declaration if the leader's count exceeds the one that it had, and logs that.
Dropping every declaration that another member's election has overtaken was rejected, because the command has succeeded. A timeout cannot tell the order of two commands.

`TestPausedMemberForwardsOnlyCurrentDeclaration` fails without that comparison. A command in the one round trip between the comparison and the forwarded call can still be undone.
The record and the JSON status have one more field.
