# `link` of an open file gave `ENOENT`

**Found by** the independent attempt to break the mount's new page cache: 2 of 1,000 links failed just after an unlink of the file's other name, beside another host's appends. 573aadc has it too.

**Probable cause, not traced.** A concurrent reply gives the kernel the link count after the unlink, and the kernel then decrements it again, to 0. The reply to the link's own LOOKUP
would correct that, but a raise of the size voids it. `vfs_link` refuses a count of 0 without a request.

**Fix.** From the start of an UNLINK or RENAME that removes one of several names until its caller has run, the mount voids the replies about that file.
`stat` still returns them. For a caller outside the PID namespace it can do so only until its own reply.

**Test.** `client/link-of-open-file-gives-enoent` gave the error in 2 of 3,759 calls before the fix, and passes with it.

**Outside the PID namespace (open).** `fuse_entry_unlinked` raises `attr_version` and calls `drop_nlink` after the reply, without a request. Only a reply that the kernel applies in between is counted twice,
and without the caller's thread ID nothing shows when that interval ends. Voiding the replies for longer would hide new permissions. The same script on such a mount had no error in 1,349 and 1,213 calls.
