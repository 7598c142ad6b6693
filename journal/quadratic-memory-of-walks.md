# Deep directories and hard links took quadratic memory

**Found by.** The independent stress test.

**Symptom.** At a depth of 3,000, `snapshot diff` took 1.1 GiB of the MDS, `find` 2.2 GiB and `verify` 1.1 GiB. One new link beside 4,000 took 1.2 GiB in `replicate`.

**Cause.** Each level kept its whole path, and all names of a file were listed and sent for each of its names.

**Fix.** The diff marks directories by ID and shares one path buffer, and the commands link each name to its parent. A file's former names are listed and sent once.
The scripts now measure 20, 33, 34 and 57 MiB.

`snapshot restore` and `replicate` kept the whole path of each directory too. They now index by the SHA-256 of a path, and build a path when they use it. In one run each, two restores
of that tree took 130 MiB instead of 1,139, and the plan for 2,000 files at a depth of 300 took 73 MiB instead of 701. Their time is still quadratic.

**Tests.** `operator/deep-directory-exhausts-mds-memory`, `operator/deep-directory-exhausts-memory-of-find`, `operator/hard-links-exhaust-memory-of-replicate`,
`operator/deep-directory-exhausts-memory-of-restore`, `operator/deep-directory-exhausts-memory-of-replicate`.
