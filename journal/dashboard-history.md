# Who records the dashboard's history

## Problem

Only a running `mirrorfs dashboard` recorded. In a browser, a night without it read "No user was active" and "No event in this period", and three failures of
that night had the dashboard's start time.

## Options

| Option | Result |
|---|---|
| A systemd unit for the command | Not built. Someone must still enable it, and a local cluster or a container has none. |
| The leader writes it to the metadata log | Not built. It would survive a failover, but record nothing while commits stall, which is when it matters. It would also enter every backup. |
| **Each member polls the operator API and keeps a file** | Chosen. It is the command's own sampler, and a follower records the leader's outage. |

The command still polls, because a single member cannot record its own outage. It fills its gaps from the leader's file. What neither has is shown as not recorded.
A member [fills its own gaps](dashboard-misstates-outages.md) from the leader when it returns.

## Cost

Each member makes three operator calls a second, and the leader one further call to each data server. The members ask only for the users' loads, because the
lists of clients and locks grow with the cluster. The cost was not measured.

## Wrong guess

The first version drew the whole selected period. In the browser, a cluster of one minute had its plots in the last fifth of the axis, so the axis starts at the first sample again.
