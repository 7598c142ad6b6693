# A follower reads zeros while Linux appends and a third host overwrites (open)

**Found by** the independent test of the later fixes for the clients. 573aadc has it too, and `sync` does not help.

**Cause, by reading.** The WRITEs of a flush through the MDS arrive in any order, so other hosts get a size without its holes.
`awaitChange` ends that at any other host's grant, even for a write below the tail.

**No fix was tried.** The tail could stay hidden until that host's commit reaches into it, or that grant could wait for the flush's COMMIT.

**Test.** `linux/header-write-reveals-hidden-tail` is an expected failure.
