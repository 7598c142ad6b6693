# A second MDS crash causes the repair of a clean file (open)

**Found by** the second independent check of recorded requests.

**Cause.** A crash loses the reply to an open for writing. The client's retransmission proves that it never had the layout, but
`undeliveredGrants` keeps that proof in memory until the client's reclaim is complete. A second crash in between loses it. No data is affected.

**No fix was tried.** The proof needs a durable record.

**Test.** `history/second-restart-repairs-clean-file` is an expected failure. It failed 2 runs of 2.
