# Shared blocks and file clones

**Problem.** Snapshots and instant copies need several objects to own one block. The space map, the cleaner and the index rebuild
all assumed one owner. The targets: 5 GiB cloned in 100 ms, under 1 MiB for a later 4 KiB overwrite, and reads within 20% after 100 clones.

## The store

Only the last option was built. The figures of the others are estimates from the size of a page (2.3 KB for each MiB) and the cost of a lookup.

| Option | Why not |
|---|---|
| Frozen layers with a parent pointer | A clone is O(1), but a read needs up to one lookup for each generation. Deleting a middle snapshot needs a merge, holes need markers, and damage in a layer changes every descendant's digest. |
| Copy the pages, and count references to each block | 2.3 MB of index for each cloned GiB, which alone misses the space target. |
| A pool of blocks keyed by checksum | xxh3 collisions can be constructed, so a reader of a file could change it through a clone. |
| **Counted page versions; a block lives while a version of its page points to it** | Chosen. |

A whole-file clone keeps each block at its offset. Only the versions of one page can therefore share a block, and searching them replaces
a count for each block. `sharedEnd` spares that search for blocks that were written since the last fork. The first version keeps its key, so a clone reads
and writes only the 25-byte summaries.

- **Cleaning** moves a block once, and one record repoints all versions.
- **Damage** is a change of the member that finds it. The cleaner and the scrub of the neighbors visit all members.
- **A rebuild** cannot replay a family's records with gaps. The backup therefore has each page that they changed, 0.23% of the data written
  after a clone. If the index and the backup are both lost, members become empty and the store is an old disk.
- **A deleted root** keeps a small entry while its family has pages. Without it, a restore of the metadata could reuse the root as a copy target, and change its clones.
- **A repair** sends each clone in full. The target compares bytes with the same offset in the family, and links equal blocks. Sending digests first would save the
  transfer, but has the collision problem, and would adopt a block with undetected damage. Rendezvous hashing on the family's origin sends its members to one server.

## The metadata server

A recall would cost each Linux writer its layout, so a clone neither recalls nor fences. The source stays locked for one round trip, which holds its commits.
A Linux host's `fdatasync` needs no commit, so one that ends during that round trip can be in the clone in part.

The new objects are first recorded as incomplete extra mirrors. An interrupted clone thus leaves a valid empty file, and needs no new record.
Objects that differ in unsaved writes could all count as complete, but the content would then change with the loss of a server. So one is the
verified content, and a snapshot's clone waits until a second one is identical. With a mirror offline that takes a full copy. Returning earlier would
lose the snapshot with one disk, although the offline mirror is current. A pending clone on that mirror would avoid the wait, but must be ordered with the source's repair, and was not built.

## Measurements

One machine with a load average of 45 to 50 on 32 cores.

| Case | Runs |
|---|---|
| `cp` of 5 GiB on a FUSE mount | 72, 32 and 38 ms |
| `mirrorfs cp` of it, with the start of the process | 97, 72 and 53 ms |
| The index backup after those six clones | 1.1 MB, and no further data block |
| A cached 1 MiB read without clones; with 100 (`BenchmarkReadOfClonedObject`) | 1185, 457 and 418 µs; 461, 284 and 307 µs |
| The same for 4 KiB | 13.9, 12.4 and 13.3 µs; 11.2, 10.8 and 10.6 µs. The difference is noise from the load. |

## Left

- Writes to a member of a family do not use `TryWrite`, so each costs a goroutine.
- A rebalance chooses its target before a fence has reported the origin, and counts a clone's full length as moved.
