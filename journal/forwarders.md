# Forwarders on the data servers, and the failover stall

## Problem

Three members took 52,213 of 60,000 writes/s on separate machines, and a leader kill stalled clients for 21.9 s. Gateways
held the rate, but an operator had to run them and give their addresses to the clients. A leader whose host fell silent was
replaced only after the election timeout of 600 to 1,200 ms, which alone missed the target of 1 s.

## Design (d060dca)

| Question | Options | Choice |
|---|---|---|
| Where does a DS accept the clients? | A third port needs a flag, a firewall rule and an offset for each disk. | Its NFS port. It peeks at the first call, once for each connection. |
| How do clients find it? | `fs_locations` is standard, but Linux may act on it. Layouts name every DS, and 90 forwarders would join almost nothing. | A private RPC program on the MDS connection. An older server rejects it, and the client carries on. |
| Who uses one? | Every client: a lone one pays a hop. Only under load: all clients of a nightly run start on the leader. | Idle clients wait at the forwarders. An active one moves to the leader while at most 48 are active. |
| How does the leader know its load? | A counter on the request path. | A token bucket of the clients' route queries, which costs a write nothing. |
| Who checks the export rules? | Copying them to every DS. | The leader, with the address and the privilege that the DS states. |

Three hazards appeared on the way:

- A rule for loopback would have admitted the users of every DS host, so a DS forwards no loopback client to another host.
- A client may reach the data servers from another address, and so under another rule. It compares the leader's view of its address on both routes.
- A paused forwarder keeps its streams open. A recall on one would wait 10 s, beyond the recall timeout, although the client
  has moved. A new binding now ends the callbacks in progress (85d633e).

**A silent host.** A shorter election timeout would depose a leader that is only short of CPU. But its kernel still completes a TCP
handshake, so followers try one after two missed heartbeats (2f6926b). `TCP_USER_TIMEOUT` cannot do that, because it is checked only after the
minimum retransmission timeout of 200 ms. The MDS treats a silent DS in the same way (4708398). The full-size run had no false alarm of either kind.

## Small clusters

Thirteen machines: 3 members, 6 DS and 4 client hosts with 1,200 clients and 25,000 open files. Their tunnels saturate
at 45,000 writes/s, so these runs offered 14,000. Each is one run.

| Event | Longest stall |
|---|---|
| Leader kill, 035220a | 1.03 s |
| Leader kill, with forwarders | 0.72 s |
| Silent leader | 1.16 s; detected after about 0.2 s |
| All three members restart | 1.12 s |
| Paused or silent forwarder, for the clients that it carried | 0.46 and 0.49 s |
| The same for the writers of its objects, a third of all files | 3.6 and 2.8 s |

The p50 was 36 to 39 ms, against 33 to 37 ms with 035220a. A lone client, in three alternating runs of 3 s:

| Route | p50 of a saved write, ms |
|---|---|
| 035220a client on the leader | 18.2, 19.2, 17.9 |
| 035220a client on a follower, as two thirds were | 22.5, 23.0, 22.5 |
| New client with all three addresses | 17.7, 18.4, 22.3 |

The third run is unexplained. In a large cluster, a client that wakes up pays the hop for its first 1 to 2 s, even with one member.

Milliseconds after the leader kill, for the median client: disconnected 45, leader elected 64, member excluded 90, serving 223,
reconnected 243, BADSESSION 295, new session 340, reclaimed 415. A file that is being replaced then needs up to eight more round trips.
Two thirds of the preload's CPU time was in the first writes to fresh memory, so warm state on followers should start with a warm heap.

That timeline led to two changes whose own gains were **not measured**. Clients dialed all three of their forwarders during an outage,
and up to 70% ended on the wrong one; they now wait at their own (18b2db3, 1c9102b). RECLAIM_COMPLETE shares the compound of the opens (ff93d7c).
With both, 16 machines at 4,800 writes/s stalled for 0.67 s at a silent leader, 0.67 s at a restart of all members and 1.3 s at a silent DS.

## Full size

A first start was abandoned, because some hosts needed over 20 s to open their files. **The second failed** (e7120dc, 28 forwarders): the two hosts that were
watched saved about 90% of their rate, and their longest write reached 12 s after 24 s.

The wrong guess was that packets are the only limit. They were down to about 14,000/s, but the leader sent **11 MB/s of log to each follower**, and its
tunnel cuts everything into packets of 1,400 bytes. One path carried only 95 Mbit/s, so that follower stayed excluded.
The third start compressed the Raft messages (a95f5ba) and the forwarders' connections (ac860cd), and had 96 clients for each forwarder and larger
batches (6e14cd6). There was no time to separate these.

| At the same leader | Before | After |
|---|---|---|
| Log to each follower, MB/s | 10.8 | 6.2 (at its successor) |
| TCP segments sent, those of the tunnel included | 68,000/s | 43,000/s |
| Raft commit | 30 ms | 10 to 15 ms |
| A request in the leader | 35 ms | 14 to 22 ms |

That run's binary was e7120dc with those changes, and read the constants of 6e14cd6 from a file. During its first 34 s the reply delay
alternated between 0.5 and 2 ms, with no difference beyond the drift; then it was 1 ms. [earlier-figures](earlier-figures.md#ten-minutes-with-failures) has the results.

- The rate held, but the p50 of 75 ms is twice that of the earlier run with 12 gateways, and near the 66 ms of gateways on DS hosts. The machines differed
  (an idle round trip of 3 ms against 2 ms), so how much dedicated gateways still gain is not known.
- The stall targets are missed. Even without a failure, the median host's longest write of a minute was 1.4 to 3.1 s.
- The final check of the 50 cut-off clients could not read 4 mirrors, all on one DS whose tunnel to that host stayed down after the partition.
- The FUSE run spent most of its 40 s in the initial surge of creates, in which the Go clients had a p99 of 3.5 s.

## Roofline and next steps

A write is four round trips in sequence: DS, forwarder, leader and quorum. At an idle 3 ms each, with two syncs, that is about 17 ms, so a p50 of 20 ms
leaves nothing for load on this network. The leader's machine is 60 to 70% busy, so 120,000/s needs half the CPU and the bytes for each write. That rate, and 6,000 clients, were not tried.

1. Fewer bytes. A commit takes 180 bytes of log, and a request 215 bytes after compression. Log a size and a time instead of the whole inode.
2. Measure the client's pacing again. It holds one batch in flight to spare the members' packets, which forwarders now do, and it lengthens each write of the busiest file.
3. Run dedicated gateways and forwarders on the same machines. If the DS tunnels are the cause, place fewer mirrors on forwarders.
4. Keep layouts usable after a clean reclaim. It saves a round trip and 25,000 requests, but needs a new argument for the epoch rule, and was not built.
5. Establish sessions during the preload (about 100 ms), and send EXCHANGE_ID with the retransmissions (one round trip).
6. A paused DS process, whose kernel answers, still stalls its writers for 1.6 s.
7. The restart stalls on one idle machine at 60,000/s, with one member and with three, were not measured with these changes.
