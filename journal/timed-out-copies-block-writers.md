# Writers waited in the queue of copies that all timed out

- **Found by** the independent test of the core, with packets between the data servers dropped and 1,200 open files.
- **Symptom:** 296 writers were still blocked 30 s after the loss of a server.
- **Cause:** a writer continues [after one failed copy](failing-copy-blocks-writer.md), but each copy first waited on its target for the timeouts of all earlier ones.
- **Fix:** the MDS abandons such a copy after 10 s. The other urgent copies supply missing data, so no writer could continue without them.
- **Cost:** behind a queue of over 10 s, a writer continues on a partial mirror, and the copy counts as failed.
- **Test:** `mds/timed-out-copies-block-writers` failed 1 of 1 runs before. Its one run after took 20 s at a load average of 150.
