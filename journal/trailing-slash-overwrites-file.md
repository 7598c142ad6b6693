# The Go client changed files through names that end in a slash

**Found by** the second independent test of the clients.

**Symptom.** `Rename("source", "file/")`, `WriteFile("file/")`, `Remove("file/")` and `RemoveAll("directory/.")` destroyed data, where package `os` refuses.

**Cause.** `splitPath` drops empty and `.` components, the last one included.

**Fix.** A name that ends in `/` or `/.` must be a directory, and no call removes or renames a final `.`. A rename checks its source in a
request of its own, and the MDS never replaces a file by a directory. Other names cost nothing more.

**Tests.** `TestFinalSlashOrDotNamesOnlyADirectory` fails at 573aadc. `client/trailing-slash-overwrites-file` passed 2 runs of 2.
