# The guard's search for dirty pages outlasted the push lease

**Found by** the review of the [guard for `O_RDWR` files](guard-for-read-write-files.md). A paused mount served old pages after another host's save.

**Cause.** Before it drops such a file, the guard reads the `maps` of every process, and the `smaps` of those with a mapping on the mount. That walks all their page tables,
about 50 ms for each 16 GiB. The [extension of the lease](guard-needs-more-time.md) did not count it.

**Fix.** While such a file is open, the mount runs that search itself, and adds four times its processor time to the estimate.

| Option | Why not |
|---|---|
| Measure the elapsed time | A pause of the mount during one measurement would declare a minute. |
| Search before the lease ends | The drop would lose a direct read into a page that has become dirty since. |
| Give up after 1 s | Keeping the pages is this bug, and dropping them is that loss. |

**Test.** `client/slow-search-leaves-old-pages` gave old bytes before. Its jobs share one address space, so that the guards of concurrent tests stay fast.

**Cost.** The measurements take at most 1% of one processor, and can delay a job's `mmap` for one walk of its page tables. With a search of 1.5 s, a save beside the silent mount
waits for 13 s instead of 5 s. Like the other estimates, this one lags behind a growing job, here by 100 times the previous search.
