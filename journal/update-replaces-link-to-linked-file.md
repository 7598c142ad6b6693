# `cp -a -u` replaced a symbolic link to a linked file

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** The destination, a symbolic link, became a regular file. The file to which it had led kept its old mode.

**Cause.** `mustSeparateLinks` preceded `createUpdate`, which resolves the link. The [replacement of linked targets](update-changes-owner-through-former-link.md)
extended that to complete files, which was a regression.

**Fix.** An update always resolves the link, and replaces the name to which it leads.

**Rejected.** A change in place would reach the file's other names.

**Cost.** None.

**Tests.** `operator/update-replaces-link-to-linked-file` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
