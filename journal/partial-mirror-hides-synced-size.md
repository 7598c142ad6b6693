# The size omitted a synced append that only a partial mirror had

**Found by.** A developer, in the search for [the same mistake](timed-out-mirrors-hide-synced-size.md) elsewhere.

**Symptom.** One mirror was down, and a Linux host synced an append during the repair. That host and the complete mirror were lost, and the
operator declared the server dead. `stat` gave the size from before the append. With the first mirror declared dead too, a read of the append
gave the end of the file, although the partial mirror had it.

**Cause.** The attributes waited only for complete mirrors, and only the choice of a source recovered the size.

**Fix.** They also wait while a partial mirror with Linux writes is unfenced or longer than the recorded size. Once no source can appear,
the size is raised to the length of that mirror.

**Rejected on paper.** Raising the size at the fence. A complete mirror that has only timed out can still become the source, and it may lack
an unsynced tail of the partial one, which would then read as zeros.

**Cost.** `stat` of such a file waits as its I/O does. If a server returns after it was declared dead, such an unsynced tail reads as zeros.

**Tests.** `linux/partial-mirror-hides-synced-size` and `linux/lost-file-hides-synced-append` each failed 1 of 1 runs before the fix. A first
version used `mirrorfs cp` in place of `stat`, and passed without the fix. `TestSizeCoversLinuxWritesOnPartialMirror` has the rule.
