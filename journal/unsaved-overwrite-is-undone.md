# An unsaved overwrite that was read can be undone (open)

The review of the manual's limits listed it. A writer's overwrite reaches one mirror, another client reads it there, and that
mirror and the writer are lost. The old bytes return. No saved data is lost.

Mirrors overwrite in place, and a reader asks only one. A fix would read every mirror of a file that has a writer, or recall the
writer for each reader, and could not cover Linux readers. It was not built.

Expected failure: `TestOverwriteThatWasReadIsNotUndone`.
