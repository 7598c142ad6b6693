# An earlier write undid a synced store

**Found by** the independent test of the [byte-wise write-back](write-back-sends-stored-bytes.md), which caused it. One host's `pwrite` of `job=0777 state=busy` returned.
Another host then stored `job=0002 state=idle` to a page that held `job=0001 state=idle`, and called `msync`. The file had `job=0772 state=busy`.

**Cause.** The write was buffered, so the page lacked it. A store of the value that a page already has is invisible to a comparison.

**Fix.** A write layout has a flag while another mount has the file open with `O_RDWR`. An overwrite under it is saved and pushed before it returns, so a later store first fills
the page again. Such an open recalls the present write layout. The writer returns a flagged layout after 1 s, so that the flag ends with that open.

| Option | Result |
|---|---|
| Write the whole page, as before | It undoes saved writes to the other bytes. |
| Fail a write-back whose stores overlap another host's change | Not built. It misses a store that changes no byte, and fails programs that race by design. |
| A push at the write grant | Not built. The next fill would still lack the buffered bytes. |
| Always wait for the push | Not built. Two hosts in a cached write each hold the lock that the other's push needs. |
| Stop waiting once a push or an announcement waits for this write's locks (chosen) | No cycle, and no new kind of confirmation |
| The open revokes a silent writer | Not built. Opening a file would discard a paused host's writes. The open waits for at most 3 s. |

The independent test of this fix found two things. A write-back counted as an overwrite, so the next cached append was saved between its parts (`client/append-after-store-is-torn`).
And a Go writer compared its first write with a size from before its layout (`client/go-write-after-open-undoes-synced-store`). Both are fixed.

**What remains.** The write returns before its push if it blocks a third change of that file, if its host is silent during the open, or if its layout is from an MDS restart before the reclaim of that open.

**Test.** `client/earlier-write-undoes-synced-store` had 8 wrong files of 8 before, and none after.

**Cost.** Each overwrite of such a file waits for its commit, also during an outage. Appends do not. No signal ends the wait of a second writer for the inode's lock meanwhile. At a load average of 160, 1,000 overwrites of 4 KiB and one `fsync` took 8.6 to 13.7 s instead of 0.07 to 0.13 s, and 0.12 to 0.16 s once the other host had closed the file.
Older clients ignore the flag `0x10000000`.
