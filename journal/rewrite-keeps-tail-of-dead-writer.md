# A rewritten file kept the tail of a dead writer

- **Found by** the independent test of the clients.
- **Symptom:** a job's host died, and `cp` on a Linux host replaced its output. The file was the new 16 KiB, followed by the dead job's bytes.
- **Cause:** the MDS showed the size 0, because those writes were uncommitted or behind a hole. Linux sends no truncate to the size that it has. Its first WRITE then ended the dead writer, and the size grew.
- **Fix:** a Linux host's OPEN for writing first does what a truncate would: it recalls or revokes a Go or FUSE writer, and reveals another host's hidden tail.
  A direct Linux writer is recalled only if its first flush is unfinished, because the size covers its finished ones, and a recall can interrupt the next.
- **Rejected:** `NFS4ERR_STALE`, so that Linux opens by name. That OPEN has the size only with `O_CREAT`, which `cp` omits for an existing file.
- **Cost:** such an open waits as the first write did, also if no write follows. Behind a dead direct host, the test took 75 s longer than behind a relayed one.
- **What remains, by the source:** `ftruncate` to a visible size other than 0 beside a dead direct host's unfinished flush, and a cut-off Go writer none of whose writes has reached a mirror.
- **Tests:** `linux/rewrite-keeps-tail-of-killed-mount` and `linux/rewrite-keeps-tail-of-crashed-host` failed on 4edff959, and pass relayed and direct.
