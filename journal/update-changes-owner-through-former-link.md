# `cp -a -u` changed an owner through a former hard link

**Found by.** The independent test of the operator's tools.

**Symptom.** A file with mode 600 passed to another user, and the command exited with 0. Release 573aadc has the same code.

**Cause.** `isCurrent` preceded `mustSeparateLinks`, and `skipCurrent` changed the shared inode.

**Fix.** A target with several names is replaced if its owner, mode or xattrs would change. An ACL, and an owner that only root could set, do not
count, because every update would then copy the file again.

**Rejected.** Comparing the link counts misses a source whose new copy has a second name of its own.

**Cost.** After a `chown` or `chmod` of its source, a file with several names is copied again, unless
[all are targets of that source](update-fails-in-read-only-directory.md). Targets whose sources have separated but are still identical stay linked.

**Tests.** `operator/update-changes-owner-through-former-link` failed 2 of 2 runs before the fix, and passed 3 of 3 with it.
`TestUpdateChangesNoAttributeThroughFormerLink` and `TestUpdateKeepsLinksWhoseModeHasChangedButNotTheirSnapshot` fail without it.
