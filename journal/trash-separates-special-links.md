# A restore from the trash separated the names of a symbolic link

**Found by.** The independent test of the file commands, the trash and quotas.

**Symptom.** Hard links of symbolic links and FIFOs came back as separate files.

**Cause.** Each entry of such a file created a new inode.

**Fix.** An entry is linked to the original if another name has kept it, or to the name that the same command restored first.

**Tests.** `TestTrashRestoresHardLinksOfSymbolicLinks`.
