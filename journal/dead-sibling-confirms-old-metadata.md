# A dead server and a domain in maintenance confirmed old metadata

**Found by.** The independent test of the operator's tools, in 2 of 413 random histories.

**Symptom.** Domain B was stopped in maintenance, and A2 of domain A was declared dead. A1 alone witnessed a change. An MDS on an older disk
then served without that change, while A2 and B ran.

**Invariant.** For each prefix of the log, every set of servers that confirms it has a member with a later position, before any later change is acknowledged.

**Cause.** A removal took effect at once. That is safe only while each new quorum is also an old one. Beside a domain in maintenance a change needs
two servers, so a start tolerates a missing A1. The death made A1 a quorum, and no other server had to learn of it.
The start cannot be stricter: its state is that of a crash of all nodes after which A1 stays down (`mds/maintenance-lets-one-disk-block-start`).

**Fix.** In that state a dead, replaced or moved store gets `roleJoining` with the same entry. It is in no quorum, but each quorum needs two
servers, or that store, until one has synced the entry. The role is durable and needs no new format. If the operator declares all servers but one
dead, [the known case](undetected-metadata-rollbacks.md#what-no-rule-can-detect) remains. So does the death of the last witness of one of two domains.

A random test of the invariant on the real role changes found four more violations. Only the first has a script.

| Violation | Fix |
|---|---|
| B was declared dead while A2 was only down. | The same rule |
| While the entry was pending, A2 was dropped as a witness that is down, or a server of another domain became a witness without joining. | Both wait for the entry. |
| With both domains in maintenance, a server was declared dead and then reactivated. It was in quorums at once, although the prefixes between ignore it. | It joins. A joining server that is down is excluded instead of becoming a witness. |
| The sole witness failed while it was leaving. An activated optional server then formed a quorum without it. | Optional servers are activated one at a time. |

**Rejected on paper.** To keep the dead store's role until the entry is synced: its reactivation would put it into quorums that avoid A1, which alone confirms the prefixes between.

**Cost.** In that state, the declaration no longer ends the wait of changes. They need a second server, or the declaration of all others.
A new disk for A2 does not end it either, because the former disk can still confirm the prefix: `mds/replaced-disk-blocks-changes-beside-maintenance`
passed 2 of 2 runs before, and is now an expected failure. Writes of file content need the second domain anyway.

**Tests.** `mds/dead-sibling-confirms-old-metadata` and `mds/dead-domain-in-maintenance-confirms-old-metadata` each failed 2 of 2 runs before the fix.
The first required that `mkdir` succeeds with A1 alone, which no safe rule allows. If it waits, the script now restarts the MDS, and lets a second server return briefly.
It also copies the MDS's disk after the stops instead of before, so it no longer fails only at times.
`TestRemovalBesideDomainInMaintenanceNeedsSecondServer` has the quorums, and `TestEveryQuorumIntersectsEveryConfirmation` the random histories.
