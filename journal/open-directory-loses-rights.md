# An open directory loses its rights (open)

- **Found by** the independent test of the clients.
- **Symptom:** after `chmod 300`, a directory that is already open gives `EACCES`. A local file system lists it.
- **Cause:** NFS has no OPEN for directories, so the MDS checks each READDIR against the current mode.
- **No fix was built.** It needs open state or a signed right for directories in the protocol, or a whole listing at each open. Each adds a request to every `opendir`.
  Repeating a refused READDIR as root would not help under root squash, and as the owner not for mode 300.
- **Attempt:** a build that repeated the READDIR as the mount's root passed the script in 2 of 2 runs, on an export with `no-root-squash`. It was not kept: rules squash root by default,
  and the MDS would no longer check a listing for its user.
- **Test:** `client/open-directory-loses-rights-after-chmod`, an expected failure.
