# Readers hid a slow or hung disk

- **Found by** the independent test of the data server.
- **Symptom:** beside readers, a disk whose writes hung stayed Healthy, and writers never left one that took 100 ms for each
  request.
- **Cause:** the age of a sync was divided among all reads that finished meanwhile, as if the disk served one request at a time.
- **Fix:** a batch that is older than 10 s, plus 1 s for each MiB, is reported with its whole age. If a sync took over 75 ms
  beside reads, the store times one small write while it holds new reads back, and reports at least that.
- **Rejected:** the fastest recent read as a lower bound. In the queue of a busy, healthy disk every read is slow.
- **Cost:** on a disk that reads saturate, reads pause every 10 s until its queue has drained and one write is synced, for at most
  1 s. On a slow disk that happens every 500 ms. The effect on throughput was not measured.
- **Tests:** `TestReadsDoNotHideHungBatch`, `TestReadsDoNotHideSlowParallelDisk`. The script `ds/readers-hide-hung-disk` failed 1
  of 1 runs before, and passed 1 of 1 after. So did `ds/readers-hide-slow-disk`. The writers continued after 10 s and 2 s.
