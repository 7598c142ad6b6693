# What the Linux client's caches hide from every server (open)

- **Found by** the review of the documented limits. None had a script. Each now has an expected failure, whose control passes.

| Case | Why no reply prevents it | Script in `linux/` |
|---|---|---|
| A new name, a removal, a size or a directory's mode is seen up to `actimeo` late | Linux answers from its cache, and sends no request. Only a delegation lets a server recall cached state. Linux 6.1 and 6.12 take none for a directory, and `stat` takes none for a file. | `cached-names-and-attributes-are-stale` |
| `mkdir`, or `chmod` of an open file, by a former name | The request equals that of a call on a descriptor. Linux does not repeat `fchmod` after `NFS4ERR_STALE`. It would repeat `mkdir`, whose [refusal](change-by-former-name.md) was not built. | The same |
| The mtime is that of the flush | A WRITE carries no time, and a buffered `write` sends nothing. The delegated timestamps of Linux 6.11 need write delegations, which were not built. | `mtime-is-time-of-flush` |
| `sed -i` gives the group the ACL's mask | Its request for the POSIX ACL fails in the kernel, so it creates a new file and sets the mode, whose group bits are the mask. The MDS gets the requests of a program that means to grant those rights. | `sed-gives-group-the-acl-mask` |
| One more `EDQUOT` after a quota is raised | `nfs4_file_flush` reports an error without clearing it, so the next `fsync` of that open file reports it again, although all its requests succeed. | `freed-quota-gives-one-more-edquot` |

Reporting the group's own entry in place of the mask would narrow such a copy instead. It was rejected without being built: the mode would differ between mounts, and a `chmod u+x` on Linux would lower the mask, and so revoke the named users.
