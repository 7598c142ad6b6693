# The audit log omitted denials, or recorded them as successes

**Found by.** The independent test of the rights.

**Symptom.** On FUSE, refused calls at the root of a mount, and refused `getxattr`, `setxattr`, `utimensat`, `link`, `readlink`, moves of directories and changes on a read-only
mount had neither an entry nor a gap. On Linux NFS, a refused read of mode 711 and a refused `exec` were recorded as `ok`, and other refusals not at all.

**Cause.** Both kernels refuse calls without a request. The mount inferred denials only at a LOOKUP, and treated every case that it did not model as permitted. The MDS
looked only at the search bit of an ACCESS reply.

**Fix.** The default is now a gap. The mount models those calls, and writes one for a call that it does not know, for a name that it cannot place in the call's paths, and
for a private directory that the caller has reached without a LOOKUP. The MDS writes one when an ACCESS reply withholds a right that Linux checks itself. An OPEN of a
program by a user who may only read it or only execute it is `unknown`, because Linux sends the same request for both.

**Not possible.** An entry for each refusal of Linux NFS: after one ACCESS, it refuses further calls from its cache. The original script required one for a `setxattr` that
sends no request, so it accepts the user's gap there, and rejects every `ok` entry of a refused call. It also makes each call as a new user, for whom no earlier gap counts.
A mount likewise gets no request for a refused `fchmod`: `fuse_do_setattr` calls `setattr_prepare` first (`access/audit-omits-denial-on-descriptor`, an expected failure). A security module
refuses a call whose requests equal those of a permitted one. A gap for every user who opens a file would hide the real gaps. Without `default_permissions` the mount would get that request, but the kernel would then
apply no ACL, and `FUSE_POSIX_ACL` sets that option.

**Bind mounts.** A LOOKUP does not tell through which mount it has come. If the caller's mount table has a read-only mount of the file system, a changing call now gets a gap, also root's. So does an `exec` beside
one with `noexec`. `access/audit-omits-denial-by-bind-mount` failed before. In an audited tree, each LOOKUP of a changing call reads that table, and each of root reads its system call; not measured.
A removal or rename in the working directory is refused before any LOOKUP.

**Special callers.** Root was assumed to pass every check, and a 32-bit call was decoded by the 64-bit table. Root without its capabilities, and a caller with a stack below
4 GiB, now get a gap (`access/audit-omits-denials-of-special-callers`). That costs root one `capget` for each lookup in an audited tree.

**Tests.** `access/audit-omits-denials-at-mount-root`, `access/audit-omits-refused-path-calls` and `access/linux-denial-is-audited-as-success`.

**Cost.** Up to one gap an hour for each user and host, which is common on Linux NFS. Not measured.
