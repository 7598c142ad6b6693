# A full store and a full disk

## Deletions freed nothing

Deleting every 14th file leaves each segment 93% live, and the cleaner stopped at 90%. Raising that threshold cannot
work: utilization counts frame headers as dead, and they are 0.4% to 2% of a freshly cleaned segment, which would be
moved forever. The space map now counts the headers, and a second rule uses dead data blocks alone: above 5% while writes
wait, and above 1% in an idle store. Both limits rise with the free space, so a busy store with more than 2.5% free
behaves as before. The reproducer deleted 279 files and then wrote 320.

The first version still failed in a store of 128 MiB: "full" leaves 1 MiB free, which already raised the limit to 8%.

## Starting on a full disk

The store leaves up to 1 GiB free, so only another program fills its disk. A start must write: Pebble's manifest, a
checkpoint and the admission. A read-only mode would need an admission that is not durable, so the store keeps a reserve
file instead, and releases it when it opens. Releasing it while running would feed the program that fills the disk.

A fixed reserve of two segments would cost 90 stores on one disk 13 GB. It is therefore 12 MiB plus a sixteenth of the
used space, up to two segments, and exists only on a disk with under 4 GiB available. A store without one, such as one
from the first release, gives an error that names the 2 MiB that it needs, instead of Pebble's panic.
