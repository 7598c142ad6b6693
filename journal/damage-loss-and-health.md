# Damage, lost files, health and growing files

## Stored digests hid damage

A digest is computed from stored checksums, so a damaged block that nobody had read matched the source. A copy now reads
all of a target with known damage first, within its budget and throttle. It replaces no block until then, so the known
damage is the durable reason to scrub again after a restart. The store also checks the rest of a damaged segment. It finds
the pages from the frame headers, or from the whole index if those are damaged too. That list of segments is not durable:
after a restart, the regular scrub finds the neighbors.

## Files without a source

Merging the partial mirrors into one object was rejected. A copy skips blocks with equal digests, so the merged object
would lack the ranges of written zeros, and a later composite would be wrong. The MDS instead overlays the written ranges
for each read and changes nothing, so a server that returns still completes the repair. Blocks that the repair had already
copied are not served: a partial mirror can be a reused old object, and does not record which blocks are current.

The dead-server timeout causes no `EIO`, because an outage must not fail applications. Only the operator's verdict or a
replaced disk does.

## Counting files with an offline mirror

Durable counters for each set of servers would add work to every create and delete. The census instead reads the offline
servers' indexes when status is requested, at most a tenth of the time. Until its first result it reports at least 1.
Its duration at 40 million files is not measured.

## A growing file

A file that left a full server needed only its current size, so it moved to a server that it filled at once. It now needs
half as much again. Twice the size would bound the copies more tightly, but refuses a file where 1.9 times its size is
free. A writer could also fill a partial mirror's server before the copy ended, which left one complete mirror and no target.
Near that point the writer now waits for the copy. With 12 servers of 256 MiB, a 400 MiB write gets `ENOSPC` and copies nothing.

The simulation found a repair that never ended, in 2 of 100,000 schedules: the only partial mirror was leaving, and the
other target could not join the layout. Such a partial mirror is now finished first.

## A read that gave up before the healing

`TestSilentCorruptionIsNeverReadAndIsRepaired` failed once on a loaded machine: a read of a range whose mirrors were damaged in different blocks got `EIO`.
The client counted 8 layouts, which the MDS can grant faster than a repair combines the mirrors. Twelve further runs did not reproduce it. The read now also
waits at least 5 s, so a block that is really lost takes that long to fail. The exact rule would be for the MDS to say when the healing has ended.
