# `access` called a snapshot writable, and a denied `stat` unmounted a nested mount

**Found by** the independent tests of the workflows and of the FUSE mount.

**Causes.** With `default_permissions`, the kernel decides `access` from the mode and sends no ACCESS. And on Linux 6.1 and 6.12, `fuse_dentry_revalidate` takes every error
but `ENOMEM` and `EINTR` for a vanished name, after which `d_invalidate` detaches its mounts. Only a squashed root passes the kernel's check and fails the server's.

**Fix.** The GETATTR that precedes each permission check fails instead: with `EROFS` for `W_OK` in a snapshot, and with `EACCES` if the server refuses the next component of the path.
That request equals the one of `stat`, so the mount traces the caller.

| Option | Result |
|---|---|
| Report a snapshot's modes without write bits | Not built. Root would still pass, and `cp -a` would copy those modes. |
| Answer the denied LOOKUP from the mount's records | Not built. Root could then use the files below a private directory. |

**What remains.** An untraced caller, and a directory that is reached through a symbolic link, or for the unmount as the working directory.

**Tests.** `client/access-reports-snapshot-as-writable` and `client/denied-lookup-unmounts-nested-mount`.

**Cost.** One read of `/proc` for each GETATTR in a snapshot, and on those kernels for each of root's in a private directory. The speed was not measured.
