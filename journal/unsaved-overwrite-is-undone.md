# An unsaved overwrite that was read can be undone (open)

The review of the manual's limits listed it. A writer's overwrite reaches one mirror, another client reads it there, and that
mirror and the writer are lost. The old bytes return. No saved data is lost.

A reader asks only one mirror, and neither knows whether the others have a write.

**Attempt.** A request for a read layout recalled another client's write grant, and waited until the mirrors were found identical. The
overwrite in the test was then refused. But with one mirror offline nothing can be compared, so saved files were unreadable: 12 other scenario tests
failed before the run timed out, among them `TestOpenFileContinuesAfterTotalCrashWithoutOneMirror`. It was discarded.

**No rule covers an outage.** Let mirror B and the writer be unreachable. In one execution the overwrite has reached both mirrors, and Linux has
saved it with `fdatasync`, which tells the MDS nothing. In another it has reached only A. A and the MDS have the same state in both. The first
requires that readers get the overwrite. In the second, the loss of A and the return of B then undo it, or else destroy saved data by refusing B.
Comparing the mirrors for each read only while all are reachable would narrow the case, and was not built.

Expected failure: `TestLossOfMirrorUndoesOnlyUnsavedOverwrite`.
