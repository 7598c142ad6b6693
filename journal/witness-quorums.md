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

Two cases needed more than that:

- What is left of two domains can be less than half, and two members served reads beside it before. While a member is down, a set that is odd or has lost a
  domain names it. The other two then commit with any one witness, and a start with the named member needs all witnesses or all members.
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

## Gain

`mirrorfs bench nightly --duration 8s` on an otherwise idle machine with 32 cores and one disk, before and after this change alone. Three alternating runs each; median (range).

| Members, data servers, clients, writes/s | Figure | Before | After |
|---|---|---|---|
| 1, 6, 20, 500 | p50, ms | 3.5 (3.5 to 3.6) | 3.0 (2.9 to 3.2) |
| 3, 8, 300, 10,000 | p50, ms | 8.5 (8.2 to 8.5) | 6.5 (6.1 to 7.9) |
| | p99, ms | 18 (18 to 22) | 15 (14 to 24) |
| The same with an MDS restart | Longest stall, ms | 217 (176 to 221) | 173 (161 to 208) |
| 3, 12, 1,200, 40,000 | p50, ms | 29 (22 to 36) | 16 (16 to 21) |
| | p99, ms | 139 (82 to 145) | 104 (101 to 111) |
| 3, 12, 1,200, 60,000, which overloads the machine | Saved writes/s | 58,000 (57,100 to 58,900) | 58,400 (57,900 to 58,500) |

The first version always kept three calls in flight, each with the whole tail. In the overload it saved 49,800 writes/s (47,700 to 53,300) against 54,200 (52,600 to 56,400),
on a noisier host. Calls now overlap only below 16 KiB, and a witness reuses its buffer. The first three rows are from before that.

## What remains

Of three hosts, one misses a change, a second is rolled back, and the third is down. The first two are then in the state of a crash before the change, in which a majority
must serve. So no rule keeps both that promise and the change (`mds/old-host-outvotes-current-member`); the previous design lost it too.

[An independent check](fault-check-of-witnesses-and-undo.md) found three more outages with two failure domains. A site is one domain and one member.

| Find | Cause | State |
|---|---|---|
| One site loses power before the other. Its member, one peer and five of six witnesses return, and serve nothing. | The set names that member as absent, so its vote needs every witness. The case passed before that rule, which keeps reads going after a further witness fails. It fails in ca1c134a too. | Open, against the availability row: `mds/returned-member-needs-every-witness` |
| A site is lost, and a remaining member restarts. Reads stop in 9 of 9 runs, and in 0 of 12 of ca1c134a. | A start of two members needs both domains. The release shrank its member witnesses to the running one. | Open, a regression: `mds/lost-site-and-member-restart-stop-reads` |
| One of two servers is down in each domain at a start. | The first to fail stayed a full witness. | Fixed: it becomes a standby. |

Both scripts also check that starting the third member ends the outage, in the second case with an empty directory. [Later quorums](absent-member.md) fix both, and [the old host](divergent-members.md) was reviewed.

## Cost

- Changes wait if most witnesses fail at once, even while other servers run in two domains. Before, any two domains sufficed, and the start paid for that.
- With three failure domains and a member down, commits need half of the witnesses. Before, they continued if the witnesses had failed one at a time, and a restart then needed the third member.
- Of two domains, a second server that is down stays a standby until it is dead, so that it can replace its sibling. A start beside that sibling alone must
  therefore wait meanwhile. At first it stayed a full witness, which also blocked a start beside one server of each domain.
- Up to six disks sync each entry instead of two or three, and entries without a change too.
- Outside the fault model, a server that returns after the election reveals a rollback by a committed position, which lacks the last entry for up to a second.
  The tail's base cannot serve for that. It may never commit, and a server gets it before its admission, which would hide the rollback of its own disk.
