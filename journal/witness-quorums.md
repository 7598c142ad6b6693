# One set of witnesses

## Problem

Two mechanisms guarded the metadata against old disks.

- Every data server was a *log witness*. A change needed any two failure domains, so a start needed all but one. After a power cut, 88 of 90 servers
  served nothing. Six roles patched maintenance, and ten known issues remained.
- Up to eight were *member witnesses*, which recorded the member that commits left out.
- A change waited for Raft, and then for the witnesses' sync. Two shortcuts had given wrong answers: no wait (`ENOENT` for a saved directory), and
  none for layout commits (a short read beside one mirror).

## Design

A witness holds one record that only grows: the highest term, and the most up-to-date *tail*. The base of a tail is durable on a majority of the members.
The entries after it are sent at their proposal. [The architecture](../docs/architecture.md#witnesses) has the quorums.

| Decision | Alternative, judged on paper | Reason |
|---|---|---|
| Each call carries the whole tail. | A log with a next index for each witness | The tail is one or two entries. Calls commute, so they are pipelined without gaps or catch-up, and two preallocated slots store them. |
| A tail may omit entries, and then counts as far as it reaches. | Split large entries | One rule bounds the record at 500 KiB, and covers data servers of the previous release, which store only the base. Both wait for Raft first. |
| The election reads the witnesses. | The admission reads them, as before | With a paused follower and two rolled-back members, nobody who could replay the tail would be starting. It also removes both kinds of certificate, the exclusions and their timer. |
| The tail is replayed into Raft's log before the term begins. | Propose it again in the new term | That needs a marker against a second replay, and conflicts with all that a term writes while it waits for late witnesses. |
| No leader exists before that. A member answers `status` and `set-server-state dead` by itself. | An unconfirmed leader, as before | Its first entry would prevent the replay. |
| A replacement takes two entries. Leaders write to one set, and candidates read both. | Write to both | A failed new witness then blocks no change. |
| No timeout gives up a witness. | `dead-server-timeout` | The missing ones may hold the only evidence of a change. |

## Two failure domains

[One domain cannot both start alone and take changes alone](change-without-log-witness.md). Plain majorities would have given it neither, so an even set has
two dual pairs of quorums. A change needs both domains, and a start of all members either. A commit of two running members needs either, and a start of two members both.
For odd sets all four are a majority. A dedicated witness makes a third domain.

Two cases needed more than that, and both were found by existing scripts or by reading them:

- With two servers in one domain and one in the other, that one is less than half. While a member is down, the set names it, and the other two may commit with a read quorum.
- Beside a domain in maintenance, the first set had the two remaining servers and one of the stopped ones. `mds/dead-sibling-confirms-old-metadata` then waited, because the
  other stopped server returned. The two remaining servers now count as two domains.

## What the checks found

| Check | Result |
|---|---|
| Spin, two witnesses, all candidates | No error in 28 million states, with the rule below still in place. The test restricts the candidates: 3.2 million states, 5.5 million with three witnesses, and 0.5 million with all members old. Without that restriction, the last two did not finish in 200 s. |
| Spin without a rule | 11 of 12 rules gave a counterexample. The twelfth, to store the term before requesting votes, came from the old design and proved needless: a later answer reveals the commit that it guarded against. Both steps now run in parallel. |
| Simulation, 300 seeds | A candidate stored its term only on the current set, while the old leader already wrote to the next. It now needs both. The model has no replacements. |
| Simulation, up to 100,000 seeds | A deposed leader committed with all three members, after its followers had been rolled back in turn. It now discards the acknowledgments of both at a restart of either, and resigns if both have restarted. |
| The same | After a rollback of all members, one witness kept a later term of the abandoned history. A lagging member replayed it and won. A candidate must now hold every commit that a witness knows of. |
| `TestElectionWithoutWitnessesNeedsEveryMember` | A voter whose latest report said that it was empty counted twice. |

The simulation treats two rollbacks as simultaneous if one candidate or leader outlasts both. It then requires only that acknowledged changes survive and that no read is stale.
Two schedules in a million had stopped such a candidate as outdated, on the votes of both old disks. A restart of that member ends this.

## Cost

- Changes wait if most witnesses fail at once, even while other servers run in two domains. Before, any two domains sufficed, and the start paid for that.
- With a member down, commits need half of the witnesses. Before, they continued if the witnesses had failed one at a time, and a restart then needed the third member.
- Of two domains, a second server that is down stays a witness until it is dead, so that it can return. A start beside only its sibling waits meanwhile.
- Up to six disks sync each entry instead of two or three, and entries without a change too.
- Outside the fault model, a server that returns after the election reveals a rollback by a committed position, which lacks the last entry for up to a second.
  The tail's base cannot serve for that. It may never commit, and a server gets it before its admission, which would hide the rollback of its own disk.
