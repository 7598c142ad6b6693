# Operator commands selected another file after a symbolic link

**Found by.** The independent test of the operator's tools.

**Symptom.** `set-mirrors /lab/latest/../sample 3` changed `/lab/sample`, while `cat` read `/lab/run/sample`.

**Cause.** `Namespace.ResolvePath` removed `..` lexically. `explain`, `move-mirror`, `accept-unsaved` and `quota` use it too.

**Fix.** It looks up every component, and `..` after anything but a directory gives `ENOTDIR`. The `trash` commands had [the same mistake](trash-path-selects-other-file.md) in other code.

**Cost.** Such a path is refused, like any other through a symbolic link.

**Tests.** `operator/operator-path-selects-other-file` fails without the fix and passes with it.
