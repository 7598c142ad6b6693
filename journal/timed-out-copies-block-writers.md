# Writers waited in the queue of copies that all timed out

- **Found by** the independent test of the core, with packets between the data servers dropped and 1,200 open files.
- **Symptom:** 296 writers were still blocked 30 s after the loss of a server.
- **Cause:** a writer continues [after one failed copy](failing-copy-blocks-writer.md), but each copy first waited on its target for the timeouts of all earlier ones.
- **Fix:** the MDS abandons such a copy after 10 s. The other urgent copies supply missing data, so no writer could continue without them.
- **Cost:** behind a queue of over 10 s, a writer continues on a partial mirror, and the copy counts as failed.
- **Test:** `mds/timed-out-copies-block-writers` failed 1 of 1 runs before. Its one run after took 20 s at a load average of 150.

## Writers between two requests

The script still failed under load, once in CI with 25 writers blocked. With its timeout raised, the last write took 20 and 31 s in two runs.

- **Cause:** a refused writer is no waiter until it asks again. A copy that started in that gap had no time limit, and after its failure the next one could start in another gap.
- **Failed attempt:** limiting every copy that has a waiter after 10 s gave 25, 31 and 31 s.
- **Fix:** the file remembers the refusal. That limits the copy, and delays the next one by 3 s, in which the writer gets its layout.
- **Cost:** such a repair is 3 s later if the writer has left.
- **Runs:** the last write took 11 to 12 s in 5 of 5 runs.
