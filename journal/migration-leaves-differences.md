# The documented migration left differences, and exposed its top directory

**Found by.** The independent tests of the manual's workflows and of the operator's tools.

**Symptom.** `cp -a -u --delete SOURCE/. DESTINATION` succeeded, but kept a newer target in silence, so a good file that had been renamed over a bad one was lost. It also
kept removed xattrs and hard links, and left an existing destination with mode 755 for a source with 2750.

**Cause.** `-u` was made for resumption, and the attributes were only ever added. The destination of `SOURCE/.` was exempt from attributes.

**Fix.** With `--delete`, a newer target is an error that names it, and `-a` removes other xattrs and separates a target that two source files reach. `-a` sets the
top directory's attributes. Every existing directory first loses the rights that its source lacks. Replacing the newer target was rejected, because `-u` promises to keep it.

**Failed attempt.** The first form cleared the group bits of a directory whose ACL differed from its source's. The independent test of this fix showed that each `cp -r -u`
then locked a team out of a tree with a default ACL (`operator/copy-locks-group-out-of-directory`). `-a` now sets the source's ACL first, and other copies only narrow the mode.

**Cost.** `-a --delete` reads the xattrs of each target. Not measured.

**Tests.** `operator/migration-keeps-replaced-file`, `operator/migration-exposes-private-top-directory`, `operator/update-keeps-removed-xattr`.
