# A planned stop of one of two domains blocked changes

- **Found by** the independent test of the core.
- **Symptom:** `mkdir` waited, although the stopped servers had been set to `maintenance` while they were online.
- **Cause:** a domain leaves the [log witnesses](log-witness-blocks-reads.md) only if all its servers do. A draining disk keeps its policy when its
  host enters maintenance, so it stayed. So did a disk that had stopped less than a second before the last one left.
- **Fix:** both leave together with the domain's last running server, which stores the position of all those entries first.
- **Cost:** none beyond that of any maintenance. Dead and replaced stores, the other states of a disk, are never witnesses.
- **Tests:** `mds/consecutive-stops-prevent-witness-handover` and `mds/drained-disk-prevents-witness-handover` each failed 1 of 1 runs before, and passed 2 of 2 after.

## Quorums during maintenance

The same test found two more waits. Each script failed 1 of 1 runs before, and passed 2 of 2 after.

| Script | Cause | Fix |
|---|---|---|
| `mds/maintenance-lets-one-disk-block-start` | Any one disk of the remaining domain took a change, so a start needed them all. | A change needs two servers, of which one may be in maintenance. |
| `mds/second-domain-in-maintenance-cancels-handover` | With both domains in maintenance, both were needed again. | Any one server then takes a change, and a start needs all. |

**Cost.** Changes wait if one host is stopped for maintenance and the other then loses one of only two disks. A start still needs the only disk outside
maintenance, which may have taken a change alone. `TestChangeNeedsTwoServersBesideDomainInMaintenance` has the quorum.

The independent test of those quorums found three more cases:

- A start did not try a server in maintenance, which could have revealed an old image (`mds/start-ignores-optional-witness`). It now tries every server that is not dead.
- A stopped disk of the remaining host stayed required (`mds/drained-disk-stays-witness-in-maintenance`). It now becomes optional, once a quorum has stored that.
- With every disk in maintenance, a start waited for all. The next section has the fix.

## Both domains in maintenance

If each domain has two servers, a change now needs any two, so a start tolerates one missing disk. The first server to become active is a quorum alone,
so two servers store that entry before it takes effect (`TestChangeNeedsTwoServersUntilFullMaintenanceHasEnded`).
`mds/full-maintenance-lets-one-disk-block-start` failed 1 of 1 runs before, and passed 2 of 2 after. `mds/changes-continue-through-full-maintenance` passed 2 of 2.

**Cost.** Changes wait while only one of those servers runs.

## What remains

| Expected failure | Why it waits |
|---|---|
| `mds/full-maintenance-of-two-servers-blocks-start` | Either server may stop, so either takes changes alone. A start with only A cannot tell "both stopped together" from "A stopped, and B then took a change". |
| `operator/upgrade-revives-witness-in-maintenance` | The stopped server has never stored that it is optional. If the other took a change alone, an MDS disk from before the maintenance would later be confirmed by the first: that start equals an upgrade with one server down. The upgrade steps say that all must be online. |

### Two servers in maintenance

A start with only A is safe only if every acknowledged change reaches A. Otherwise take the MDS's disks from the moment at which A stopped: with A,
they are the state after a crash of all nodes, and lack what B alone has taken since. So for each server, either changes or starts must wait for it.
Release 573aadc did neither, and served old metadata.

The other choice was built: a change needs both servers. `mds/full-maintenance-of-two-servers-blocks-start` then passed, but
`mds/second-domain-in-maintenance-cancels-handover` failed, in 1 run each. That blocks every planned reboot instead of a crash of all nodes
with a lost server, so it was not kept.

### An upgrade beside a stopped server

The records of 573aadc do not say whether a server was online when it entered maintenance, and that release did not wait for it to store the entry.

An upgrade that makes every server in maintenance optional was built, and `operator/upgrade-revives-witness-in-maintenance` passed 1 of 1 runs.
A second run stopped the server, copied the MDS's disk, set the maintenance, upgraded and created a directory. The copy and that server then
answered `ENOENT` for the directory. It was not kept. To refuse that start, every first start after an upgrade would have to wait for both servers.
