# An open directory loses its rights (open)

- **Found by** the independent test of the clients.
- **Symptom:** after `chmod 300`, a directory that is already open gives `EACCES`. A local file system lists it.
- **Cause:** NFS has no OPEN for directories, so the MDS checks each READDIR against the current mode.
- **No fix was attempted.** It needs open state for directories in the protocol, or a whole listing at each open.
- **Test:** `client/open-directory-loses-rights-after-chmod`, an expected failure.
