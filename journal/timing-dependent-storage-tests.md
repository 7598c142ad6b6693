# Scripts of the data servers that failed at random

These causes were found by reading, and by runs whose processes were stopped at random for up to 2 s. See also [the other tests](timing-dependent-tests.md).

**`access/server-restart-empties-trash`** got `ENOSPC` in its setup in a run of CI. It restarts a full server with a larger capacity. `node restart` returns before the admission, and `wait` succeeds
while the MDS dials the closed connection again. The writer was thus judged by the server's last report, [as documented](../docs/troubleshooting.md#a-disk-is-full).
A pause of the MDS during the restart, and then of the new run, repeats it. This script and four with that setup now wait for the admission with `up`, which compares boot IDs.

| Script in `ds/` | Cause | Change |
|---|---|---|
| `fast-directory-hides-*`, `readers-hide-*`, `hung-sector-stalls-unrelated-files` | The spare server was in maintenance, so it got the mirror whenever the faulty disk counted as slow during the setup. That happened once in three runs of one script. | It is draining instead. |
| `snapshots-prolong-scrub` | By reading, the other server could be killed before the MDS had heard of the damage. | It waits for the repair. |
| `lost-indexes-crash-server-with-clones` | By reading, a mirror could be moved before the admission of its target. | It waits for that. |
| `many-clones-stall-data-servers`, `rebuilt-hybrid-store-never-frees-space` | They took up to 470 s and 320 s, with many disk syncs in sequence. | Their writers run concurrently. |
| `many-clones-stall-data-servers`, `deleted-versions-block-freeing-of-space`, `rebalance-skips-large-family` | They required a full count from `copy_file_range`, and the first once got another. By reading, the clone was refused during a stall, and the kernel's own copy was short. | They continue after a short count. |
| `clone-prevents-end-of-drain`, `dead-writer-pins-deleted-space` | Their timeouts of 75 s and 30 s detect waits without end. | They have 240 s and 120 s. |
| `mirror-loss-undoes-overwrite-of-both-mirrors`, `repair-reverts-block-of-read-overwrite` | Steps of their setup had 10 s. | They have 60 s. |

Five mutants of `test/promises` had to act within 2 s, and three of them before their leader stepped down for lack of a quorum. Their builds now have an observation of 15 s, and those three an election
timeout of 15 s. The mutant "reply before the evidence is synced" also omits the wait for the witnesses, which could hide it.
