# One full server was taken for a full cluster

**Found by** the independent tests of the metadata server, of access and of everyday use.

## Symptoms

| Script | Result at 573aadc |
|---|---|
| `mds/restart-gives-enospc` | An approved restart gave `ENOSPC`, and discarded accepted writes, although two servers had 3 GiB free. |
| `access/server-restart-empties-trash` | An outage of 3 s purged the whole trash from servers that were 90% free. |
| `access/one-full-server-fails-third-mirror` | An append to a file with three mirrors purged the trash and failed, although two mirrors had space. |
| `user/trash-blocks-enospc` | A file that outgrew every disk waited without end, while each tiny deletion of another job was purged at once. |

## Cause

Whatever had made a placement fail, the answer was "no space" if any server was full. The request to the trash named neither a server nor an amount.

## Fix

- `recovery/shortage.go` counts the failure domains that have space, those of offline servers that are expected back included. With two, the writer
  waits. Otherwise it computes each server's deficit.
- The trash counts its bytes on each server, and purges only if that covers the deficits of enough domains, and only there. Between two counts, an
  upper bound answers at once: the last count plus all bytes that have entered the trash since. Tiny deletions therefore delay no `ENOSPC`.
- A writer continues without a full mirror if the others span two domains. Evidence alone is not enough: the mirrors are identical, so the
  repair completes and the writer starts it again. The repair therefore stalls while such a writer waits.

The simulation's new check of each shortage found one case in 20,000 schedules with two other usable servers. Its only source was damaged and on a full
server, so no copy could replace it. That shortage is real, and the check allows exactly it.

## Cost

- A writer waits for an offline server until it is dead, where it got a false `ENOSPC`.
- With data in the trash, the first `ENOSPC` of each minute can come 3 s later, after one pass over the trash.

## Tests

Each script failed 1 of 1 runs at 573aadc, and passes 3 of 3. `recovery/shortage_test.go` has the decisions without processes, and every simulated
schedule checks the invariant "true shortage".
