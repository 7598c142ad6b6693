# A call behind another on the same File ignored its context

- **Found by** the independent test of the core.
- **Symptom:** in an MDS outage, a `WriteContext` with a timeout of 1 s was still blocked after 15 s.
- **Cause:** another goroutine's `Write` held the mutex of the file's cursor through the outage.
- **Fix:** reads, writes and seeks wait for the cursor with their context. A call whose context has already ended now always fails. The client's other mutexes guard only memory.
- **Cost:** one allocation for each open.
- **Test:** `client/concurrent-write-ignores-context` failed 1 of 1 runs before, and passed 3 of 3 after.
