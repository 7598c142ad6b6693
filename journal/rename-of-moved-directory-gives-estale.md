# Linux cannot rename a directory that another host has moved (limit)

- **Found by** the independent test of the Linux client.
- **Symptom:** a Linux host has visited `new/job`, and another host moves it to `running/job`. Each `rename("running/job", "done/job")` then gives `ESTALE`, until a `stat` of the new path. `mv` calls that first.
- **Cause,** inferred and not traced: the lookup must move the cached directory to its new parent. `__d_unalias` needs the file system's rename mutex for that, which the rename itself holds.
- **No reply can prevent it:** that lookup must return the directory's filehandle, and NFS has no callback that drops a cached name without a directory delegation. Linux's own server gives the same result.
- **Test:** `linux/rename-of-moved-directory-gives-estale`, with its control on that server.
