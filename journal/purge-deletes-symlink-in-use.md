# The purge took symbolic links in use

**Found by.** The independent test of the manual's workflows.

**Symptom.** `find --unaccessed-for 60d --delete` took `libhts.so.3` just after a job had followed it.

**Cause.** Only an open records an access.

**Fix.** `--unaccessed-for` matches only regular files and directories. Recording READLINK would not do, because kernels cache the target. Unused links now stay.

**Still open.** A file that `cp -a` has just staged has old times too. Only its ctime or a birth time could tell, and inodes have no birth time. Counting the ctime
would change the documented meaning of the flag, which a test compares with `find -atime`, and the purge of one hard link would renew the others. Neither was built.

**Tests.** `operator/purge-deletes-symlink-in-use`; `operator/purge-takes-staged-copy` is an expected failure.
