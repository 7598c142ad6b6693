# Changing the members of a running cluster

## Problem

The member count was fixed at the first start, and a move to another host restarted both other members with a loss of the quorum. Every client and server then needed new settings.

## Options

| Option | Result |
|---|---|
| Raft's configuration changes, with new IDs | Dropped on paper. The [rules against old disks](witness-quorums.md) hold for one or three members, and would need versions for two and four. |
| Grow by a restart with two empty voters | Dropped on paper. Nothing commits until a snapshot of up to 100 GB has arrived, and a mistyped address stops the cluster. |
| **Three fixed IDs, of which one may be vacant** | A move is the replacement of a lost disk, which was already tested, with another address. |

A single member adds both others as Raft learners, and keeps committing alone. The dangerous step is the promotion. If the followers learned of it from a log entry, they
could elect a leader while the first member still confirmed its own reads. So the first member stores the promotion and stops its store before it tells anyone, and a
follower campaigns only with the last entry of that time. It promotes only with a durable log: a learner with a longer one would refuse its vote.

The members are in a file beside the log, and each link starts with them. A member that was down during a move thus learns the new address from the new member itself.
The process opens its store again at the addition and at the promotion, which clients see as two restarts. Its listening sockets stay open.

Data servers get the addresses with each probe, gateways with the leader's announcement, and Go and FUSE clients with their route advice. None stores them: the leader dials a restarted
data server, and the others start from their settings. A removal waits until each connected client has had 3 s to ask.

One manual run on tmpfs grew a cluster, moved its first member and killed the leader, while a FUSE mount that knew only the first address synced 760 records under a lock.
None failed, and the slowest took 156 ms. It showed that `member remove` failed after removing the only member in its own settings, which is fixed.

## An empty first member

An independent test emptied the first member of a cluster that had grown.

| Its settings | Result | Fix |
|---|---|---|
| Still those of a single member | It served a new, empty cluster beside the real leader. Only a data server's announcement stops empty metadata, and a probed server sends none. | The leader sends one to each member without a Raft link. A Raft port for single members would also reveal it, but each local cluster would need one. |
| The same, without a route to the leader or a data server | It looked like a new cluster, so new clients got `ENOENT`, and their `mkdir` succeeded. | A single member serves no client before it has admitted its first data server. Such a cluster could store no byte anyway, and the operator's commands still work. A marker outside the directory would be lost with the host. |
| Those of three, beside a peer with a disk from before the votes | It adopted that peer's members, led as the sole voter with an empty log, and the cluster counted as diverged although the third member was current. | Only a single member becomes the sole voter. |

## What is missing

- An empty first member with its former settings is a new cluster if the only data server that it reaches is empty too.
- Three members cannot become one, except by a backup and restore.
- Between a removal and the catch-up of the new member, both others are needed.
- A removed member that was down is not told. If it starts again, it waits, and no member uses its messages.
- A dedicated witness does not learn the addresses. It needs them only to announce another address or disk, or while it is not selected.
