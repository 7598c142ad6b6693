# Set-group-ID bits of callers outside the mount's PID namespace

**Found by.** Reading the manual, which listed it as a limit.

**Symptom.** A member's `setfacl` cleared a file's set-group-ID bit, and a non-member's kept that of a directory.

**Cause.** The mount cannot read such a caller's supplementary groups, so the MDS guessed by the file's type.

**Fix.** The mount negotiates `FUSE_SETXATTR_EXT`, with which the kernel states whether the bit must go, and sends the file's group exactly for a member.

**Not possible.** A truncate carries only `FATTR_KILL_SUIDGID`, which says that the caller lacks `CAP_FSETID`, and nothing about its groups. The bit is cleared. It concerns only files without group execution, for which the bit grants nothing.

**Cost.** One lookup of cached attributes for each such `setfacl`.

**Tests.** `access/setfacl-in-pid-namespace-misplaces-set-gid`. `access/truncate-in-pid-namespace-clears-set-gid` is an expected failure.
