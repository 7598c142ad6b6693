# `ok-to-stop` ignored a blocked link, a full member and isolated followers

**Found by.** The independent test of the operator's tools.

| Fault | Symptom after the approved stop | Cause | Fix |
|---|---|---|---|
| The health names the NFS port of a data server as blocked. | Its files were unreadable without their other server. | The check took every online server for usable. | That server counts as stopped, for reads and for the warning about writes. |
| The disk of a follower is `full`. | Each create gave `ENOSPC` without the other follower. | The check counted current members, but new names need a majority with space. | It refuses a stop that ends such a majority. A full member can still stop. |
| Only the leader reaches the control ports of the data servers. | Nothing was served without the leader. | The members report only their links to each other. | None |

**Tests.** `operator/stop-approved-despite-blocked-link` and `operator/stop-approved-despite-full-member` each failed their one run before the fix.
`operator/stop-approved-despite-isolated-followers` is an expected failure.
The first script restarts the MDS between its attempts to get the mark. Under random stalls, one run in ten had otherwise never got it, because a host that has once reported two domains is ignored while it keeps reporting.

**Regression.** The independent test of this fix saw in the source that the warning about writes also waives the refusal for too few witnesses, so a blocked link let a needed witness stop.
That refusal now ignores the links. `TestBlockedLinkDoesNotExcuseTheStopOfANeededWitness` failed before.

**What remains.** The mark of a blocked link lapses after 1 to 32 minutes without new reports, and the check then trusts that server again.

For the isolated followers, no fix has been built. The command cannot ask a follower, because that passes each operator call to the leader. A follower does probe the servers for a
[handover offer](isolated-leader-keeps-leading.md), but answers only by campaigning, and the members' reports have a fixed size. A fix needs a reply to such a probe in the protocol between members.
