# An empty path selected the root

**Found by.** The independent test of the operator's tools.

**Symptom.** `set-mirrors -r "$UNSET" 2` removed every third mirror of the cluster, and `quota set "$UNSET"` limited the root.

**Cause.** The earlier check for empty paths covered only the file and trash commands.

**Fix.** Every other caller of `toRemotePath` now refuses an empty argument.

**Cost.** None.

**Tests.** `operator/empty-path-selects-root` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Second fix.** The independent test of that fix purged the whole trash with `"mirrorfs:$UNSET"`. Only `cp` now accepts the bare prefix.
`operator/bare-prefix-selects-root` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
