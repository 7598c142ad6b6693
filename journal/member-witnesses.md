# Two members of three, with data servers as witnesses

## Problem

A starting member waited for both peers, because it cannot tell whether its own disk is old. With one member down, a
restart of a second stopped the cluster, and so did a power loss after which one member stayed off.

## A majority cannot be enough

Let A and C hold a committed entry that B has not stored yet. C is lost, and A's disk is rolled back by that entry. A, B
and every data server are now in exactly the state of a run without the entry, in which two healthy members must serve.
So either they serve in both runs, or something beyond A and C was written before the commit.

| Option | Result |
|---|---|
| Trust the log position that data servers already store | The first proposal. It lags by up to 1 s after a power loss, so a shorter rollback loses saved changes. It is also read only after an election, whose new term already overrides the absent member's log. |
| Sync each commit on a data server | Sound, but metadata would wait for disks that are full of client writes. |
| **Commit on all three members; record on data servers when one is left out** | Chosen. Witnesses are written only at an election and when a member falls behind or returns. |

## Rules

`model/member_admission.pml` was written before the code. Removing any one rule gives a counterexample.

| Rule | Without it |
|---|---|
| A commit waits for every member that is not excluded. | The case above. |
| Only a member that is not excluded admits another alone. | The same. |
| A member's return is recorded only when it holds every commit. | It admits an old disk while it is still behind. |
| An exclusion takes effect at an entry proposed after its record. | A acknowledges, is rolled back and admitted; C then records the exclusion and commits. |
| A term is on the witnesses before its votes are requested, or all three vote. | A forgets its vote for C, and the term gets two leaders. |
| The admitted member adopts that term, and votes only for its peer's log. | Two leaders, or a lost commit. |
| Read and write quorums intersect. | Two leaders. |

With all rules, two terms, three entries and two records a term, Spin finds no error in 32 million states. The test uses
two entries and one record (2.4 million). The first version kept a deposed leader's variables, and did not finish even
at two entries. Changes of the witness set are not modeled; `TestOldDiskFormsNoQuorumWithAnExcludedMember` covers one.

Ideas that failed on paper:

- Delay only the replies, and let Raft commit with two. C applies an entry that A and B later overwrite.
- Let the starting member read the witnesses. An old disk has an old list of them, so its peer must read.
- Skip some terms instead of recording them. The skip can be rolled back too.
- A majority for writes. The loss of a room with one member and half of the data servers would stop all commits.
- Always require the witnesses for an election. If all data servers changed their addresses, no leader would ever
  receive their announcements. Three votes need no witness.

## What still waits

- The excluded member returns, and of the two others one is lost and one restarts. That is the case above.
- One member is down together with most witnesses: two of three, or five of eight. Before, such a cluster had a leader.

## Upgrade

Three members, three data servers and a mount with 16 writers, all of the first release, were upgraded under load. The
mount stayed old. Each order ran once, and gave no error, no wrong block and a clean `verify`.

| Order | Longest write |
|---|---|
| Data servers one at a time, then all members together | 1.3 s |
| All members together, then data servers | 2.9 s |
| Members one at a time, as documented until then | 9.7 s: from the second restart to the third. `mirrorfs wait` fails in between. |

In the last case the waiting member advised replacing its peer with an empty one. It now names the other release.

## Cost

`BenchmarkCommit/members=3` with `-cpu 8`, alternating, on a shared machine with a load average of about 60. All members
share one disk. These are comparisons, not figures for the product.

| Load | Majority | All three |
|---|---|---|
| One client, median | 831, 842, 828 µs | 1,065, 910, 1,058 µs |
| One client, p99 | 3.0, 3.0, 3.5 ms | 4.4, 3.9, 5.2 ms |
| 1,200 clients, updates/s | 206,000, 189,000, 169,000 | 186,000, 242,000, 151,000 |

## Power loss on separate machines

Commit `3db928a` ran with default timeouts on ten virtual machines: three members, five data servers, and two mounts with
32 writers each. Three quarters of the writers synced 16 KiB blocks, and the others created and renamed files. All servers
and one mount lost power, with their unsynced writes. One member and one data server stayed silent. Each case ran once.

| Survivors | Result, from the start of the survivors |
|---|---|
| Intact; the leader was the lost member | The MDS served after 0.9 s, and the last writer continued after 2.4 s. All 1,427 saved files were read without a wrong byte; the 510 of the dead mount within 3.0 s. |
| The former leader and one data server had disks that were about 10 s old | The MDS served after 0.8 s. 867 files were right, 54 waited for the silent data server, and none was wrong. When it returned, all 921 were right. No writer saw an error. |

The runs were repeated with sequence witnesses, six data servers and three client hosts: two mounts and 32 Go clients.
The lost member was the leader. Each case ran once, and no Linux mount took part.

| Power loss | Result, from the start of the survivors |
|---|---|
| Every node, all clients included | All 650 saved files were right within 1.7 s. New mounts saved within 2.1 s. |
| Every server | The last writer continued after 1.7 s, without an error. All 4,794 files were right. |
| Every node; one member and one data server return with disks that are a few seconds old | 783 files were right within 1.7 s, 15 waited, and none was wrong. With the lost servers, all 798 were right. |
