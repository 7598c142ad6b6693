# ESTALE after a lease expiry during an open

Two checker runs failed with `ESTALE`. In both, the MDS log shows that the client's lease expired during the step.

**Seed 11322, Go client.** `OpenAt` failed for a name that always existed, after a partition of 4.7 s. An open
makes a second request if its attributes are delayed or race with a layout release, or for `O_TRUNC`. That request
uses the filehandle. If the lease expires in between and another client replaces the file, it gets `ESTALE`.
The client now repeats the open by name. The logs record no single requests, so this path was found by reading.
`TestOpenOfReplacedNameSurvivesLeaseLoss` forces it, and fails with the same error without the fix.

An open that has created its file is not repeated, because the creation would run twice. It succeeds with
the attributes of its first reply, or fails with `EIO` if that reply had none.

**Seed 11311, FUSE.** The mount was paused for 6.6 s, with a lease of 5 s. `open` with `O_CREAT` succeeded, and
`fstat` and `close` got `ESTALE`, while other clients kept removing and replacing the same four names. That is the
documented result of a deletion after a lease expiry. The checker accepted it only in the `publish` test case.

**Seeds 11410 and 11412, FUSE.** An `O_EXCL` create ran twice while its mount was paused beyond the lease. The
client's repetition was the first guess, and wrong. After a successful CREATE, the kernel sends a GETATTR for its
permission check. The file was deleted by then, and `ESTALE` made the kernel repeat the whole open. That one GETATTR
now gets the attributes of the CREATE. Later ones still fail, because an old size would turn a read into end of file.
`TestCreateIsNotRepeatedAfterLeaseLossAndDeletion` forces the sequence, and finds a second file without the fix.

By reading, `mkdir`, `symlink`, `mknod` and `link` are not affected. The kernel sends no further request within those
calls. The client makes a second request only for a regular file: `link` already handles its `ESTALE`, and the
read-only close in `mknod` reports none.
