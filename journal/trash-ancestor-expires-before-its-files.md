# A private directory left the trash before the files below it

**Found by.** The independent test of the fixes to the servers and the operator's tools.

**Symptom.** A directory of mode 700 without a retention had subdirectories with different retentions. After `rm -r`, the expiry of the
shorter one and a `mkdir` of the same name with mode 755, a restore made the remaining files readable for everyone.

**Cause.** The directory's entry took the expiry of the first entry below it in path order.

**Fix.** It takes the latest expiry. The `rmdir` of a directory outside any retention now reads all entries below its path.

**Second fix.** A directory that has or inherits a retention still expires by that one. The same scan at every `rmdir` would read each
entry once for every ancestor. Each entry [records its ancestors](trash-restore-exposes-file-of-renamed-parent.md) instead.
`access/trash-directory-expires-before-its-files` failed in 1 of 1 runs before that, and passed 3 of 3 with it.

**Tests.** `access/trash-ancestor-expires-before-its-files` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.

**Cost.** That scan at an `rmdir`, and the ancestors' space in each entry.
