# `trash` commands selected another path after a symbolic link

**Found by.** The search for other cases of [the mistake in `ResolvePath`](operator-path-selects-other-file.md).

**Symptom.** `trash purge /lab/latest/../sample` purged `/lab/sample`, while `rm` with that path removes `/lab/run/sample`.

**Cause.** `cmd/mirrorfs/trash.go` applied `path.Clean` to the argument and to `--to`, because the trash is indexed by path.

**Fix.** Both refuse a `..` component.

**Cost.** It is also refused after a directory.

**Tests.** `operator/trash-path-selects-other-file` fails without the fix and passes with it.
