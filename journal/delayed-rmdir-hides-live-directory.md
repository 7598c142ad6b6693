# A delayed `rmdir` made a moved directory look empty

**Found by** the second independent test of the clients.

**Symptom.** A mount's `rmdir` is delayed while another host moves the directory away and creates a new one. The moved directory then
lists as empty on the first host, and refuses creates. A rename over a directory has the same effect.

**Cause.** The request removes by name, but the kernel marks the inode that it has looked up as dead.

**Fix.** The compound verifies the directory's file ID first. If that directory was moved, `rmdir` gives `ENOENT`, which was true after
the move, and the kernel repeats a rename. If it was deleted, the change runs without the check.

**A second window.** The verification and the change are two operations of one compound, and a move and a creation could fall between them. The change now checks the verified
file ID under its own locks, and otherwise gives `NFS4ERR_DELAY`. `TestChangeRemovesOnlyTheVerifiedDirectory` puts both into that compound, and failed without the check.

**Cost.** Three more operations in a rename over a directory.

**Test.** `client/delayed-rmdir-hides-live-directory` failed in 6 of 6 directories at 573aadc, and passed 2 runs of 2.
