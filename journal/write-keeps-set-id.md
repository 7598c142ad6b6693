# A program kept its set-ID bit with another user's bytes

**Found by.** The independent test of the file commands, the trash and quotas. That of the Linux client found the same for
`fdatasync`.

**Symptom.** A group member overwrote a program of mode 4775, and the member's host died. The file kept both the new bytes
and the mode.

**Cause.** The MDS cleared the bits only at a layout commit, which a dead writer never sends. The FUSE mount cleared them
earlier, but as root, which is squashed by default.

**Fix.** The MDS clears them when it grants a write layout, and the reply waits for that commit. Clients also ask for a
layout with an open, which must not clear the bits, so for a set-ID file that request gets `NFS4ERR_LAYOUTTRYLATER` and the
first write asks again.

**Rejected.** Clearing them when a fence finds a write: until then the changed program could run, and the fence does not know
whether root wrote it.

**Cost.** One more request for the first write to a set-ID file.

**Tests.** Each of `access/write-keeps-set-id-under-root-squash` and `linux/linux-write-keeps-setuid` failed in 1 of 1 runs
before the fix, and passed 3 of 3 with it.
