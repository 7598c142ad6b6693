# Two failure domains and an absent member

Domain B fails together with member X. [An independent check](fault-check-of-witnesses-and-undo.md) demanded three things of the quorums.

1. The other two members keep serving reads beside domain A, also after one of them restarts.
2. X and one peer serve beside any majority of the witnesses, as the fault model requires.
3. The other two keep committing while the witnesses of A fail in turn. Release ca1c134a went on with none, and f7637b28 with one.

## The second and third exclude each other

Suppose that the pair commits an entry with fewer than half of the witnesses. The others are a majority, and lack it. Roll one of the pair back, and start it beside X and that majority.
They are [in the state of a crash](divergent-members.md#what-no-rule-can-distinguish) before the commit, so by 2 they serve, although the third member is current and only one disk is old.
The commit, such as a granted lock, is lost. Both earlier designs kept 3 and broke 2 (`mds/returned-member-needs-every-witness`).

| Option, judged on paper | Result |
|---|---|
| Let X trust its peer's log | Gives all three, and the loss above. |
| Commit with two of A's three witnesses | X then waits beside B and one of A, which is a majority. |
| **Give up 3** | Reads wait below half of the witnesses, which the fault model permits. An empty third member ends that wait, because three members need no witness. |

## Design

The witness set names X. The pair without X then elects and commits with half of the witnesses or with a whole domain, whether or not it is trusted: one of the two is current,
and holds all that they have committed. A pair with X needs a majority that has a witness of each domain, even if it is trusted. Before, trust alone chose between those two quorums, so a restart ended
the reads (`mds/lost-site-and-member-restart-stop-reads`).

A whole domain can be less than half, as with three servers in two domains, where `mds/lost-host-stops-bounded-commits` requires reads. The first version failed it. Every majority of
an even set spans both domains, so only the larger of two unequal domains is a majority beside which X waits. It could take no change either.

The first version also failed the restart: with both peers down, the leader named the one that was restarting. It now keeps the name then.
The simulation runs these rules. The Spin model has no absent member.

## Tests of ca1c134a that demanded 3

| Test | Replacement |
|---|---|
| `TestTwoMembersKeepCommittingWhileTheWitnessesFailInTurn` | `TestTwoMembersKeepSavingWhileTheWitnessesFailInTurn`, down to two of five servers |
| `TestFailoverNeedsNoConfirmationByMostDataServers`, with three of five witnesses and the leader lost at once | The same losses in turn, and `TestFailoverWithoutMostWitnessesEndsWhenOneReturns` |

The four tests of deaths during maintenance are back with their steps. Two failed: a witness that answered probes but stored nothing was still awaited after the operator had declared it dead.
