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

**A late append.** A dead writer's unsaved append can appear only when the repair has chosen its source, also without any loss. Until then the MDS cannot know whether a mirror that it has not fenced holds it.
Making readers wait for that would make saved data unreadable in an outage, as in the attempt above. No other writer gets a grant before the size is final, so the append undoes no saved write.
