# A second MDS crash caused the repair of a clean file

**Found by** the second independent check of recorded requests.

**Cause.** A crash loses the reply to an open for writing. The client's retransmission proves that it never had the layout, but
`undeliveredGrants` kept that proof in memory until the client's reclaim was complete. A second crash in between lost it. No data was affected.

**Fix.** The proof has a record, and the reply to the retransmission waits for its commit.

**Test.** `history/second-restart-repairs-clean-file` failed 3 runs of 3 before, and passed 3 of 3 after.

**Cost.** One metadata commit before that reply.
