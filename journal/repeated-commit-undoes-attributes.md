# A repeated commit undid an explicit mtime and a set-ID bit

**Found by** the independent tests of the core and of the clients.

**Symptom.** An MDS crash lost the reply to a layout commit. Another host had meanwhile set the file's mtime or set-UID bit.
After the restart, the mtime was that of the write again, and the bit was cleared.

**Cause.** The intent had ended, so the MDS refused the repeated commit, and the client [committed under a new grant](lost-commit-reply.md).
That grant cleared the bit, and that commit set the mtime.

**Fix.** The inode already stores the position of the last committed write. A commit that names it now succeeds without any change,
if no grant or truncate has followed. The set-ID bits are cleared before a commit is recorded instead of afterwards, so that no crash
leaves that step to the repetition. No format and no client changes. No attempt failed.

**Rejected.** Treating such an attribute change as a truncate would discard a cut-off client's unsent writes, and the grant would still clear the bit.

**Test.** `mds/repeated-commit-undoes-attributes` failed 1 run of 1 before the fix, and passed 6 of 6 with it. The finder's script with
two FUSE mounts failed before and passed afterwards, in one run each. It was not kept, because it needs a write to finish within 100 ms of a recall.

[Other cases](superseded-commit-clears-set-id.md) remain.
