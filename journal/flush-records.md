# The MDS records every Linux flush

## Problem

Linux sends no receipts, so something outside a mirror must record its sequence number before a flush is acknowledged.
[Sequence witnesses](sequence-witnesses.md) did that on other data servers, so that Linux could flush during an MDS outage. They needed a check after each restart,
a protocol for their replacement, and the MDS as a fallback. Their repairs are in [five](new-run-lacks-sequence-witnesses.md) [further](unconfirmed-intact-disks.md)
[entries](late-witness-confirms-nothing.md) [of this](witness-ahead-after-rollback.md) [journal](old-host-confirms-its-own-disk.md), and intact disks still waited for an operator after the loss of two witnesses.

## Options

| Option | Result |
|---|---|
| Keep them | No promise requires a flush during an outage: a write is saved only once the MDS has recorded it. |
| **Only the fallback** | Chosen. The admission's one comparison of sequence numbers now covers Linux as it covers the other clients. |

The first entry had rejected this because the tests of RFC 9737 depended on such a flush. That was a wrong guess. They need a write that *fails* during the
outage, and a real kernel still reports it while the other mirror's reply waits. Two other tests only needed a host that cannot reach the MDS.

The fallback had two gaps that mattered once it was the only path. It did not wait for the witnesses of the metadata, so a rollback could drop the record
unnoticed. And it submitted nothing if a receipt had just raised the number in memory.

## What stays

A run that ends before the MDS has its records stays *unconfirmed*: after a restore, and if a data server of the third release stops before a new MDS
has withdrawn its witnesses. `Mirror.LinuxWriteBoot` keeps the earlier wait for those. `HasUnwitnessedWrites` stays too. It stands for writes that have no number
on that mirror: those of a client without receipts, and the unsaved ones that a repair adopted from another mirror.

## Cost

A Linux flush waits through a failover, and takes a commit of the MDS in place of two syncs on data servers. Concurrent flushes of a server share one.
Its latency was not measured.
