# Caller flags: hidden groups and access times

A private credential flavor carries two facts that AUTH_SYS cannot. The options were compared by argument.

## Groups that the mount cannot read

FUSE requests lack supplementary groups, so the mount reads `/proc`. It took an unreadable entry, as outside its PID namespace, for an
empty list, and members of a project's group got `EACCES`.

| Option | Result |
|---|---|
| The user database | A container lacks it, and it does not know the groups of a process. |
| `FUSE_CREATE_SUPP_GROUP` | It covers only creations. |
| State the file's own group | It misses the named groups of an ACL. |
| Skip all checks on the server | The kernel's check of a sticky directory can precede another host's replacement of the entry. |
| **Grant what any one group would grant** | Chosen. With `default_permissions`, the kernel has checked the real groups. |

The kernel has not checked a file that another host created between its LOOKUP and its CREATE. The server ignores hidden groups there,
and the mount turns the refusal into a new path walk. Such a caller's capabilities in a user namespace still grant nothing.

## Access times

An OPEN and a LAYOUTGET advance the atime. A bit in OPEN would need state for the later LAYOUTGETs and for each reclaim. Those already
use the credential of their open, so the flag is there.

`cp -a` now copies the atime, and reads a local source with `O_NOATIME`. Two cases deliberately count as reads, because a wrong
old atime can make a purge delete data: a copy from the cluster, and a read under an `ro` export rule. For the same reason,
`cp -u` leaves the atime of a current target alone.
