# Rebuilding a data server's index

## Problem

One flipped bit in a Pebble table stopped a data server for good. One on each of two servers made 703 of 4,000 files
unreadable, although every data block was intact.

The first guess was that replaying the segments restores the index. It does not. A segment is removed once it has no live
block, and takes its fences, deletions, truncations and holes with it. A plain replay of the test store revives every
deleted object and undoes every fence, truncation and hole.

## Options

None but the chosen one was built.

| Option | Verdict |
|---|---|
| Restate such records before their segment is removed | Needs a read of every dead segment, and an old hole must outlive every older write of its blocks. |
| A full second index | The fastest repair, but it doubles the compaction of 9 bytes for each block, and does nothing for a store of the first release that is already damaged. |
| Replay, and always report an old disk | The MDS then trusts no mirror of that store until it is compared, which blocks open files if both servers do it. |
| **Replay, and correct the result with a backup that omits the pages without holes** | Chosen. Writes do nothing new; each checkpoint has one more Pebble flush. |

## Design

The last remaining record of a stored block is its live one, so the replay can be wrong only by mapping a block that is a
hole or damaged. The rebuild takes headers and written ranges from a reference, and checks each page against the
reference's digest. A page that cannot be matched becomes damaged, and repair fetches it from another mirror.

The reference is the backup, or else the readable part of the damaged index. That covers stores of the first release,
which get their backup at the first start. The format version is unchanged: a stale backup is detected and replaced.

| Unreadable, with no backup | Result |
|---|---|
| Pages | Exact, except that a page with a hole over removed data becomes damaged |
| Summaries | Exact, from the pages |
| Object entries | Content exact. Deletions and their epochs come from the tombstone table. The epoch of a present object's last fence is lost if its record was removed too; filehandles end with the run, so the fenced writer still stays out. |
| Everything | Exact if no frame was ever removed. Otherwise the store reports boot sequence 0, and is handled as an old disk. |

## Wrong guesses

- Setting a pointer to its own value was taken for harmless. It released the block, so the cleaner could have freed
  live data. The model test, which now removes the index or the backup at half of its restarts, found it at once.
- A recovery leaves a torn tail on the disk and reuses its sequence numbers, so an intact header is no proof that a frame
  was applied. The backup therefore also holds each segment's length.
- Without the fallback from summaries to pages, 12 of the damaged tables in the test were salvaged; with it, at least 15.

## The shared opener

Pebble's manifest and marker files need a directory sync between them, which only the MDS had. The test for a power loss
during `Open` now also requires that no rebuild ran, because a rebuild would hide that fault.

## Stores of the first release

2,048 files were written by 035220a, and one index bit was flipped on both servers before the upgrade. Both rebuilt their
index, and every file was intact, with the bits at 40% and 60% of the table and at 8% and 12%.
