# Another host can overwrite a running program

**Found by.** The independent test of users' tools.

**Symptom.** `cp` over a program that runs on another host succeeds, and that process then reads the new bytes.

**Cause.** `ETXTBSY` comes from a counter in the running host's kernel. NFS has the same limit.

**No fix was built.** The process gets the file's current bytes, so no promise is broken. [The manual](../docs/fuse.md#limits) says to replace a program by a rename.
