# A Linux host's root kept its rights after root squash

**Found by.** The independent test of the rights.

**Symptom.** After root squash, root on a Linux NFS host still opened a known file below a user's directory of mode 700, without a time limit.

**Cause.** Linux searches a directory by its cached ACCESS result, and drops that only when the directory's change attribute differs. An OPEN by filehandle checks no ancestor.

**Fix.** The change attribute of every directory that a Linux host sees has one bit inverted for root squash and one for `ro`, also in the results of changes. A new
rule therefore looks like a change of each directory, with no stored state.

**Rejected.** Checking the ancestors at each OPEN. The server cannot tell a path from an `openat` below a directory that the process entered earlier, which POSIX permits.
Raising the stored attributes would rewrite every directory.

**Remains.** Until Linux next reads a directory's attributes, at most `acdirmax`, it sends no request about it. The same holds after a `chmod` of that directory.

**Test.** `access/linux-host-keeps-rights-of-former-rule`.

**Cost.** A host lists each cached directory once more after the upgrade. Not measured.
