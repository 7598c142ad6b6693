# cp -r followed symbolic links inside its destination

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** `cp -a import/* mirrorfs:/project` overwrote another user's files behind links in `/project`, and changed their
owner.

**Cause.** cp followed a link at the target of every argument, which includes `DESTINATION/NAME`.

**Fix.** A recursive copy follows only the destination itself. A file replaces any other link. A directory over a link is an
error, as it already was deeper in a tree and is in cp(1).

**Tests.** `access/copy-follows-symlink-in-destination` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
