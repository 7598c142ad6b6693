# `cp -u` replaced a file that was rewritten after a failed overwrite

**Found by.** The independent test of the operator's tools.

**Symptom.** A user wrote a new version into the partial file. `cp -u` then replaced it with the older source, and exited with 0.

**Cause.** Both markers outlive the writes of other programs.

**Fix.** Before it replaces a marked, newer file, cp checks that each byte is the source's or zero. Otherwise it fails and keeps the file,
which may also be part of another source. A size and mtime in the marker were rejected: a killed cp cannot store them, and a late commit can
change them.

**Cost.** Such a file and as much of its source are read once more, so the file must be readable.

**Tests.** `operator/rewritten-file-keeps-partial-marker` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it. Unlike its first
form, it accepts that error.
