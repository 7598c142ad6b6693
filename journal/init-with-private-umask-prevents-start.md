# `init` under a private umask wrote an unreadable configuration

**Found by.** The independent test of the operator's tools.

**Symptom.** Under umask 027, the servers' user could not read `mirrorfs.toml`.

**Cause.** The file's mode passed through the umask, and the units change only the owner of the key.

**Fix.** `init` sets mode 0644. The package creates the directory.

**Cost.** None.

**Tests.** `operator/init-with-private-umask-prevents-start` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.

**Second fix.** Without the package, the directory was private too, so `init` now uses umask 022 instead.
`operator/init-creates-private-directory` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
