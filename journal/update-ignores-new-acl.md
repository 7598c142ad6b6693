# cp -a -u ignored a new ACL

**Found by.** The independent test of ordinary use.

**Symptom.** A user whom a new ACL denied could read the copy after the last pass, which exited with 0.

**Cause.** An ACL or an attribute changes neither the mtime nor always the mode, and a finished file was compared by its
owner and mode only.

**Fix.** The comparison includes the source's attributes and ACLs.

**Cost.** One listing of attributes for each finished file, which is a request if the source is in the cluster.

**Tests.** `user/update-ignores-new-acl` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
