# Fair sharing

## Problem

Every queue was FIFO, so a job's share grew with its requests in flight. A writer that syncs each 4 KiB kept 1% of its rate
beside 8 streams. It waited for the client's memory, behind stream data in its connection, and behind 150 ms of it in the log.

## The data server (102a22b)

The log is durable in order, so a priority at the admission alone leaves the 150 ms. Small and large writes have separate
budgets, and that of the large ones shrinks while small ones arrive. On the simulated disks of `TestSyncedWriterAndStreamsShareTheDisk`:

| Disk | The writer's rate, before and after | The streams' part of the bandwidth |
|---|---|---|
| 200 MiB/s, 5,000 operations/s | 3%, 95% | 94%, 89% |
| 100 MiB/s, 200 operations/s | 3%, 59% | 84%, 41% |

So with costly syncs, the streams pay half of the disk for a continuous synced writer.

The first version let both budgets fill the bound at which appends waited under their object's lock, and a test hung. Only the
cleaner has that bound now.

Time slices were rejected on paper. They would guarantee 50%, but idle a fast disk for half of the time during the whole nightly run.

## The metadata server (a6e28a2)

A limit on each client's running requests needs a release before every wait for a recall, or a layout return queues behind the
requests that wait for it. Instead each user of each connection has one goroutine that has not begun its request, and the Go run queue
serves those in order. `BenchmarkFairShare` with 8 clients of 120 listings each, 3 alternating runs on a busy machine:

| | Before | After |
|---|---|---|
| A serial client's create, mean, ms | 361, 340, 341 | 24, 17, 20 |
| Listings/s | 823, 1,110, 871 | 847, 1,798, 1,174 |

## The client (7285ee0)

Small calls use a second connection only while the first carries a large one, so the nightly load opens no more connections. Streams leave an
eighth of the memory, and a user an eighth of the slots. Each has a test, and they were timed only together.

## Results

Separate machines: 3 data servers capped at 100 MiB/s, one MDS and one client host. Six such clusters ran each version once, three
of them the old one first. The figures are the writer's rate in percent of its rate alone, in the order of the clusters.

| | 035220a | 2568f31 |
|---|---|---|
| Streams in the writer's mount | 1.2, 0.7, 2.5, 0.3, 1.1, 0.3 | 15, 29, 23, 32, 41, 27 |
| Streams in another mount of that host | 3, 40, 4, 95, 55, 33 | 22, 129, 19, 108, 61, 27 |
| Streams alone, MiB/s | 134, 58, 152, 78, 62, 65 | 138, 57, 145, 74, 80, 62 |
| Streams in the writer's mount, MiB/s | 130, 59, 140, 79, 89, 66 | 116, 54, 139, 108, 85, 59 |

The first round alone looked as if the streams had lost half of their rate. Swapping the versions showed that the machines decide
it: disks limit the first and the third cluster, and the network the others.

One machine with one disk, `bench/fair_share.sh`, 3 alternating runs: 1.0, 1.1 and 1.7% before, and 5, 14 and 11% after. The streams
beside the writer fell from 1,175 to 1,218 MiB/s to 979 to 1,063. fio's own writer keeps 2% on the bare disk.

**The target of 33% is missed** in the writer's own mount, with a median of 28% on separate machines. The limits:

- The streams raise the host's round trip from 2 ms to about 16 ms, which a second connection does not avoid.
- On one disk, the writer's two syncs queue behind the four servers that get no small write and so keep their full queues.
- The two clusters that their disks limit reach about 20%, far below the simulation. The guess is that the cap refills in coarse steps.

## Next steps

1. Limit a client's stream bytes in flight by the delay that they cause.
2. Reads do not shrink the streams' queue, and large writes share it by file, not by user.
