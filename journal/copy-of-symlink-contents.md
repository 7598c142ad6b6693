# cp and mv ignored a final slash or dot

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** `cp -a mirrorfs:/latest/. mirrorfs:/backup` made only another link if `/latest` was one. `mv /a/. /empty`
replaced the directory `/empty`.

**Cause.** The Go client drops a final `/` or `/.` from a path.

**Fix.** The adapter of cp follows a link before either, and requires a directory. mv refuses a source that ends in `.` or
`..`, or in `/` unless it is a directory.

**Tests.** `access/copy-of-symlink-contents-copies-nothing` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
