# cp removed a target before its replacement existed

**Found by.** The independent test of ordinary use.

**Symptom.** With a hard link across two quotas, `cp -a -u` deleted the saved target and then failed with `EXDEV`.

**Cause.** Hard links, symbolic links and FIFOs were created after the unlink of their target.

**Fix.** Each is created under a temporary name and renamed over the target. A name that cannot be linked is reported, and
gets a separate copy.

**Tests.** `user/update-deletes-linked-file` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestTargetStaysIfItsReplacementCannotBeCreated` covers symbolic links.

**Cost.** One more rename for each link.
