# A writer that died while it waited left new bytes with the old mtime

**Found by.** The independent test of the core.

**Symptom.** A data server hung, an overwrite reached the other mirror, and the writer's host died. The file had the new bytes and its old
mtime.

**Cause.** Only the release of a revoked intent recovered the time of uncommitted writes. This writer had returned its layout, and waited
for the next grant.

**Fix.** Every fence of a file with an interrupted Go or FUSE writer now sets the mtime from an uncommitted write. If the writer survives,
its commit replaces that with its own time. A first attempt set the mtime when a reservation with `willRepeat` was canceled, and the script
still failed.

**Cost.** Other hosts see the mirror's time of the write until that commit, and drop their cache once more.

**Tests.** `history/killed-waiting-writer-keeps-mtime` failed 1 of 1 runs before, and passed 3 of 3 after.
`history/killed-writer-keeps-mtime-after-restart` adds an MDS restart, and passed 2 of 2. `TestFenceFindsTheLastWriteOfAnInterruptedWriter`
has the rule.
