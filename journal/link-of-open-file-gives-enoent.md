# `link` of an open file can give `ENOENT`

**Found by** the independent attempt to break the mount's new page cache: 2 of 1,000 links failed just after an unlink of the file's other name, beside another host's appends. 573aadc has it too.

**Probable cause, not traced.** A concurrent reply gives the kernel the link count after the unlink, and the kernel then decrements it again, to 0. The reply to the link's own LOOKUP
would correct that, but a raise of the size voids it. `vfs_link` refuses a count of 0 without a request.

**Open.** No fix was tried. The call changes nothing, and can be repeated. `client/link-of-open-file-gives-enoent` is the expected failure.
