# A dedicated witness was treated differently from a data server

Found by the independent tests of the metadata service and of the operator's tools.

| Test | Result | Cause | Fix |
|---|---|---|---|
| `operator/witness-confirms-metadata-from-before-restore` | The abandoned metadata was served, and took a change. | The witness answered for every lineage and cluster. | The probe binds it to one cluster, and to the lineage of the latest restore. |
| `mds/hung-witness-disk-is-healthy` | `ok-to-stop` approved an outage. | The probe only asked for its identity. | It writes each second, and fails its probes once a write has taken 5 s. |
| `mds/leader-cut-off-from-witness-keeps-leading` | Changes waited without end. | The handover offer listed only data servers. | It lists dedicated witnesses too. |
| `operator/restore-ignores-dedicated-witness` | Changes waited for a skipped server. | The first set preceded the witness's announcement, had no write quorum, and so could not be replaced. | Restored metadata selects only a set with a running write quorum. |
| `operator/drained-servers-stay-witnesses` | Changes waited after three drained servers had stopped. | Draining servers filled the set. | They are added only while they stay a minority. |

Ordering the lineages by the terms in their records was rejected, because a blocked candidate of the old one keeps raising its term.
The original script of the restore passed once on the faulty release, when the announcement came first. It now pauses the witness.
The independent test of the binding found that it failed every probe on a full disk (`operator/full-witness-disk-is-offline-after-upgrade`). The witness now keeps it in memory until it has space.

## Cost

One sync per second on the witness, a new control procedure and the files `cluster` and `cluster.check`. A witness that moves to another cluster must be emptied.
So must one that has seen a restore, if a later restore reaches no data server that has seen it. The speed was not measured.
