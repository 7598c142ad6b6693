# A hybrid store for hard disks

**Problem.** With one log on a hard disk, each synced small write waits for a rotation and behind every queued stream, and the index competes for the same seeks.

| Option | Why not |
|---|---|
| The whole log on the SSD, and everything moved later | The streams of twelve disks would pass through one small SSD. |
| One log whose frames go to either device | The log is durable in order, so a small sync would still wait for the hard disk. |
| Two logs with dependencies between them | A second crash-ordering path, and two sequence numbers for receipts and undo |
| **One log on the SSD; data is synced to the hard disk before a record refers to it** | Chosen, and the only one built |

Streams, destaging, cleaning and the overflow of a full SSD all use the same step, `writeExtents`. A crash leaves at most dead blocks in an extent
segment. The cost is that an unstable large write also waits for a sync, which it shares with all that arrived during the previous one.

**No segment summaries.** An extent can belong to a write that was refused afterwards, so its header could not tell a rebuild what is live. The backup
on the hard disk is instead a full copy of the index. A restore copies it, and reads no segment. If both are damaged, the store does not open.

**Either device can be old by itself.** The first design only handled an old SSD, which lowers the sequence number. An old hard disk does not: the index
then has current digests for blocks that are gone, and no comparison of mirrors finds that. `device_check.go` lists the signs, and marks those blocks as damaged.

**An absent fast directory is no lost one.** The first version started without it. After a boot with unmounted SSDs on both mirrors' hosts,
that would have discarded saved writes which still existed. The operator now creates the empty directory.

## Measurements

Single runs on two **simulated** hard disks (120 seeks/s, 200 MB/s), with a load average of about 100 on 32 cores. Nothing has been tuned.

| Case | One device | Hybrid |
|---|---|---|
| The nightly rate of each disk: p50, p99 | 176, 696 ms | 5.8, 35 ms |
| The same again | 127, 430 ms | 5.7, 56 ms |
| The same beside four streams of 10 MB/s | 195, 827 ms | 6.2, 39 ms |
| 1, 8 and 64 streams | 73, 73, 70 MB/s | **35**, 74, 120 MB/s |
| A cold read of one of those files | 151, 67, 71 MB/s | 183, 75, 65 MB/s |

The guess that a stream's 16 writes in flight would share a sync was wrong: the disks counted two flushes for each MiB. `writeFilter` holds
an object's lock during the whole write, so a batch has one write of each stream. That also interleaves the streams by 1 MiB. The next step is to
call `prewriteStream` before that lock.

The checker passed the seeds 101 to 110 with `--faults all --hybrid-stores`. Its disk faults affect both directories together.
