# A slow leader hands over

## Problem

A leader that ran for 30 ms of every 300 ms kept its role, because its heartbeats met the election timeout. Every client was slow for as long as that lasted.

## Options

| Signal | Result |
|---|---|
| The latency of commits or requests | Dropped on paper. Load raises it too, and follows the role to the next member. |
| The leader's missed ticks | Dropped on paper. It misses a slow link, and on a starved machine the successor is no better. |
| **A follower's round trips to the leader, against those to the other follower** | It covers both, and its own stalls raise both sides. |

A follower asks for the role after six seconds in each of which the first mean was over 40 ms and ten times the second. Three rules keep load from causing a handover, or a series of them:

- Both followers must ask. One bad link delays no commit.
- The leader refuses if it has used a quarter of its cores in any of those seconds.
- A successor refuses for 10 minutes. A saturated network interface, which passes the other two rules, thus costs one failover in that time.

Raft's transfer is used, with the proposals held meanwhile. An offer as for [unreachable data servers](isolated-leader-keeps-leading.md) could lose against the longer log of a leader that still commits.

## Result

Two runs with 8 data servers and a paced load, beside other tests at a load average of about 100. Each handed over once, and no call failed. In the first, the successor led 15 ms after the decision.

| Run | Operations/s before | In the first 30 s | In the next 10 s | Longest call |
|---|---|---|---|---|
| 1 | 325 | 285 | 265 | 1.4 s |
| 2 | 266 | 261 | 330 | 5.7 s |

The machine's noise exceeds the 10% within which the rate should return, so that is not shown.

## What is missing

- A leader's slow disk causes no handover. The followers commit without it, but reads that miss its cache are slow.
- Health does not name a slow follower. Linux hosts that have mounted it stay slow, and so do other clients while the leader is busy and has no forwarders.
