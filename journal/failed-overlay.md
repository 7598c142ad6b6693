# A failing overlay made a saved file unreadable

**Found by** the independent test of the metadata server.

| Script | Trigger | Result at 573aadc |
|---|---|---|
| `mds/full-mirror-blocks-recovery` | A growing file leaves a full server, and its complete mirror is lost during the move. | No byte was readable after 60 s, although two servers were empty. |
| `mds/damaged-partial-mirror-blocks-file` | The complete mirror is lost, and one written block of the partial mirror is damaged. | A read 100 MiB away from that block hung. |

## Cause

Without a complete mirror, the repair writes the partial mirror's ranges over the replaced mirror. It repeated that overlay every 50 ms whatever the
error, reported no blocker, and meanwhile offered readers nothing. A mirror is often replaced because its server is full.

## Fix

- After an overlay has failed on a full server, or keeps failing, the repair copies the replaced mirror to a new target, which inherits its coverage,
  and overlays that. It first tries the overlay, because one that needs no write succeeds on a full server.
- After a damaged block has failed an overlay, the repair uses only undamaged mirrors, or stalls without a source.
- In both cases the MDS serves reads from the replaced mirror and the partial ones together. A read that includes a damaged block fails or waits, as for any lost data.

Marking the block as damaged on the replaced mirror and finishing was rejected: if the complete mirror is only offline, the file heals when it returns.

## Cost and limits

Such reads pass through the MDS. They wait if a Linux host may have saved a tail beyond the recorded size, until the overlay has recovered that size.

## Tests

Both scripts failed 1 of 1 runs at 573aadc. The first passes 3 of 3, and the second 1 of 1. `recovery/copyfailure_test.go` has both cases without processes.
