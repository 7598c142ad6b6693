# ESTALE after a lease expiry during an open

Two checker runs failed with `ESTALE`. In both, the MDS log shows that the client's lease expired during the step.

**Seed 11322, Go client.** `OpenAt` failed for a name that always existed, after a partition of 4.7 s. An open
makes a second request if its attributes are delayed or race with a layout release, or for `O_TRUNC`. That request
uses the filehandle. If the lease expires in between and another client replaces the file, it gets `ESTALE`.
The client now repeats the open by name. The logs record no single requests, so this path was found by reading.
`TestOpenOfReplacedNameSurvivesLeaseLoss` forces it, and fails with the same error without the fix.

An open that has created its file is not repeated, because the creation would run twice. It still returns `ESTALE`.

**Seed 11311, FUSE.** The mount was paused for 6.6 s, with a lease of 5 s. `open` with `O_CREAT` succeeded, and
`fstat` and `close` got `ESTALE`, while other clients kept removing and replacing the same four names. That is the
documented result of a deletion after a lease expiry. The checker accepted it only in the `publish` test case.
