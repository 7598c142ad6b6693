# cp and mv replaced a file with a link to itself

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** `cp -r` or `mv` of a symbolic link onto the file to which it led destroyed that file, with status 0.

**Cause.** mv had no check. That of cp resolved an absolute link from the root of the cluster, failed for one that was made
through a mount, and ignored the failure.

**Fix.** Both call `checkDistinct`. It resolves the link one component at a time, and tries each absolute link in the cluster
and on this host. If it leads nowhere in either, every suffix of it is tried in the cluster, because this host may lack the
mount. Trying the suffixes always would refuse to replace `/results/a` with a link to `/archive/results/a`.

**Tests.** Each of `access/copy-replaces-file-with-its-own-link` and `move-replaces-file-with-its-own-link` failed in 1 of 1
runs before the fix, and passed 3 of 3 with it.

**Cost.** A link that replaces a file needs a lookup for each component of its target.
