# `cp -a -u` under root squash took a file from its owner

**Found by.** The independent test of the `cp` and trash fixes.

**Symptom.** The command failed, but the file then belonged to the anonymous user, with mode 600.

**Cause.** A temporary file was renamed even if its `chown` had failed. The [replacement of linked targets](update-changes-owner-through-former-link.md)
extended that to files whose content was complete, which was a regression.

**Fix.** `checkReplacement` keeps the target unless the new file has the owner of the source or of the target. The replacement of a complete
file also needs the mtime and the xattrs. The check covers special files, and new content from root.

**Rejected.** Refusing after every failed attribute would keep squashed root from updating its own copies, and would keep the wider mode
of a file whose source has got an ACL.

**Cost.** Squashed root can no longer update another user's file with `-a -u`. A checked replacement takes one more `lstat`.

**Tests.** `operator/squashed-update-takes-linked-file` failed 1 of 1 runs before the fix, and passed 5 of 5 with it.
