# cp did not know when two paths were one file

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** A copy onto itself through a mount removed synced appends of another host, and deleted symbolic links when it
was interrupted. A copy into its own subdirectory never ended. Between two clusters, equal inode numbers made `cp -a`
overwrite a hard-linked snapshot.

**Cause.** Across file systems, cp compared only inode numbers. Every cluster allocates the same ones, so it could only say
"maybe", and then rewrote the target in place, which was wrong both for the same file and for another one.

**Fix.** `isSameFile` reads the ctime through one path, through the other, and through the first again. No program can set a
ctime and it only grows, so the three values of one file are in order even while it is written. An ancestor with the same
inode number and ctime also counts. The same file is refused, as within one file system.

**Rejected.** Asking the mount for its cluster: mounts of earlier releases cannot answer, and a Linux NFS mount would need a
second method. Equal ctimes alone: they fail for a file that is being appended to.

**Cost.** Three more requests for a pair with equal inode numbers. A copy onto itself through a mount now exits with 1. Two
different files with equal inode numbers that both change during those requests, or a file and its twin in a clone of the
cluster, are refused too.

**Tests.** Each of `access/self-copy-truncates-saved-appends`, `interrupted-self-copy-deletes-symlinks`,
`copy-into-itself-never-ends` and `copy-between-clusters-changes-snapshot` failed in 1 of 1 runs before the fix, and passed 3
of 3 with it. Two unit tests that expected success for a copy onto itself now expect the refusal, and still check the
content.

`cmd/mirrorfs/comparison_test.go` compares both commands with GNU's on 400 seeded trees, 100 of them with an interruption.
Its first run found one difference, which stays: cp refuses a destination that is a loop of symbolic links.

A later change gave a file with unsaved writes its own ctime on a mount. The independent test of the fix then emptied such a file by
a copy through a local symbolic link, whose parent is on another device: `access/self-copy-through-link-empties-file`. The local
path is now resolved first, and its file is synced after each reading of its ctime.
