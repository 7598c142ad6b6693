# A fallocate beside another host's truncate left zeros

**Found by** an independent test of the FUSE mount. After both calls had returned, a file of 50 bytes gave 20,000, also to a new open 3 s later.

**Cause.** After the reply, the kernel raises its size to the end of the range. If the mount had already seen the truncate, its upper bound missed that raise, so nothing lowered the size again.

**Fix.** FALLOCATE records the raise before its reply, as WRITE does. The caller can sleep before it applies the reply, so its open counts as an appender:
the bound falls only under the inode's lock. The mount serves no other request that raises the size without attributes.

**Cost.** While that open exists, calls after another host's truncate wait as [beside an appender](../docs/page-cache.md#after-another-hosts-truncate): a `stat` for up to 100 ms, and an untraced `SEEK_END` for 2 s.
In the independent stress test of both calls, the reads with [`EINTR`](truncates-on-two-hosts-give-sigbus.md) rose from between 1% and 4% to 9%.

**Test.** `client/fallocate-beside-truncate-leaves-zeros` failed in round 2 of its one run before, and passed 3 of 3 runs after, with 1,334 rounds.

The independent test of this fix measured 2.1 s for that untraced `SEEK_END`. No fix was tried: `client/untraced-seek-after-fallocate-stalls` is the expected failure.
