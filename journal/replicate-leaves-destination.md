# replicate reached files and trees outside its destination

**Found by.** The independent tests of the operator's tools and of the outside contracts.

**Symptom.** A user who replaced a directory of the replica by a symbolic link got a private file of root. Under an export rule with `path=`, the command took and
deleted snapshots of another tree. One path beyond `PATH_MAX` stopped every run.

**Cause.** Whole paths went to the kernel and to the client, which follow links. One path was used for NFS and for the operator API, whose roots can differ.

**Fix.** A local destination is resolved one component at a time with `O_NOFOLLOW`, and the call uses the resulting descriptor, so a link that appears during a run is not followed either.
`os.Root` has no xattrs, ACLs or FIFOs, and `openat2` needs Linux 5.6. The client refuses links for the calls of a run. Both trees must have the same file ID through NFS and
the operator API; no other command uses both. A directory whose permissions change is private until its entries have changed.

**Cost.** One `openat` for each component of each call. A host with `path=` cannot replicate.

**Tests.** `operator/replicate-changes-file-outside-destination`, `operator/replicate-snapshots-wrong-tree-under-export-path`, `operator/long-path-stops-replication`.
