# A synced file got a mark without a timer

- **Found by** the independent attempt to break the [evidence of dirty pages](linux-mark-outlasted.md). A read by another host, and the host's own truncate, still waited after 130 s.
- **Cause:** a LAYOUTRETURN also lists the mirrors of a read layout. Their 0 written bytes looked like data that only some mirrors had saved.
- **Fix:** only mirrors with requested writes are compared. No cost.
- **Tests:** `linux/clean-file-is-marked-without-timeout` and `linux/own-truncate-of-synced-file-hangs` passed one run each, with waits of 75 and 80 s.
  That wait remains, because pages that are rewritten during their write-back look like an interrupted flush.
  `TestOnlyWrittenMirrorsShowDirtyPages` covers the rule.
