# `trash` commands select another path after a symbolic link

**Found by.** The search for other cases of [the mistake in `ResolvePath`](operator-path-selects-other-file.md).

**Symptom.** `trash purge /lab/latest/../sample` purges `/lab/sample`, while `rm` with that path removes `/lab/run/sample`.

**Cause.** `cmd/mirrorfs/trash.go` applies `path.Clean` to the argument and to `--to`, because the trash is indexed by path.

**Fix.** None yet. Refusing a `..` component would suffice.

**Tests.** `operator/trash-path-selects-other-file` is expected to fail.
