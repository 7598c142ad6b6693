# Waiting requests took all of a client's slots, and its accepted writes were discarded

**Found by** the second independent check of recorded requests.

**Symptom.** Two connected clients append to 400 shared files, and one of two data servers is down for 15 s. 215 of 800 writers got
`ErrAppendInterrupted`, and 304 accepted records were missing. With 500 threads waiting for a dead host's files, the creation of an
unrelated file on that mount took 47 s.

**Cause.** The MDS holds a request for up to 3 s while its file is unavailable. About 110 such requests fill a user's slots. The
request that claims a reserved grant then waits in the client for longer than the reservation's 3 s.

**Fix.** `requesthold` lets 64 requests of a connection wait for 3 s. Each further one waits for 10 ms, which starts a recall and
renews a reservation, and the client repeats it within 200 ms.

**Rejected.** Separate slots for reserved grants would fill in the same way. No wait at all would start no recall.

**Cost.** Beyond 64 blocked files, a client polls, and those requests have no position in their files' queues.

**Tests.** `history/blocked-requests-discard-writes` and `history/dead-client-stalls-other-files` each failed 1 run of 1 at 573aadc,
and passed 3 of 3 with the fix, as did `history/server-loss-in-restart-discards-writes`.
The second allows 20 s, where its finder's version allowed 2 s, so that it asserts no speed.
