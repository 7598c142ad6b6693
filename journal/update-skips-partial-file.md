# cp -u took a partial file for a newer one

**Found by.** The independent test of ordinary use. That of the file commands found the cases of a hard link and of the
trash.

**Symptom.** After a failed overwrite in place, `cp -u` exited with 0 and left the partial file, if the directory was at its
file limit or the file had a second name. A marker that came back from the trash made it overwrite a newer file.

**Cause.** The marker was a file beside one name, its creation could fail unnoticed, and any file with its name counted.

**Fix.** The target also gets the attribute `user.mirrorfs.partial`, which needs no new file and covers all its names. cp
truncates only after all names are marked, and otherwise refuses. The marker file stays for file systems without attributes,
and is renamed before its removal, so the trash never holds a valid one.

**Rejected.** Deferring every newer file with several names to the end of the walk: it misses a marker outside the tree, and
does nothing for a file limit.

**Cost.** Four more requests for each overwrite in place, and one lookup and listing for each newer file under `-u`.

**Tests.** Each of `user/update-skips-partial-file`, `access/update-skips-partial-hard-link` and
`access/restored-marker-makes-update-overwrite` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
