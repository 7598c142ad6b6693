# Many locked pages kept a silent mount's old ones

Found by the independent test of [the fix of a deadlock](revocation-waits-for-its-own-reads.md), and present before that fix. It is open.

A mount was paused or cut off while 64 threads each read 1 MiB of uncached pages. Another host overwrote cached parts of that file. After its save, 21 to 44 of 64 transfers gave the old bytes in four runs, and some still did after 29 s.

The kernel's drop stops at each locked page, so the guard leaves a thread there and goes on behind it. It has 4,096 threads for all files, and the pages behind the last one stay until the fault ends.
The MDS waits only for the lease. The search for those pages also took over its 1 s, on a loaded machine.

`client/many-locked-pages-keep-old-pages` is an expected failure.

## Attempts

**Skipping the range of a pending READ** needs that range. A paused mount has not read those requests, and a notification does not tell which page it waits for.
A search for the end of a locked run cannot exclude a cached page inside it, unless it leaves a thread at each page.

**Answering the READs in the guard** was not built. The guard cannot select the requests that it reads, and cannot answer those that the mount has read.
`FUSE_NOTIFY_RESEND` would return the others to the queue, but together with the changes that the mount has in progress.

**Asking the kernel for the readable pages** was built, and not kept. Once a drop slept, the guard copied a job's descriptor with `pidfd_getfd`, mapped it, and dropped the runs that `mincore` reported, which omit the pages of pending READs.
The script passed in 2 of 2 runs, with the job's process ID given to the guard. Without a descriptor it failed as before. The reasons against it:

- A process that has closed its descriptor and kept a mapping offers none, and the guard may not trace every job.
- The guard would have to search all descriptors of the host within its 1 s.
- The close of its copy can send a FLUSH, which waits for the paused mount. Until then the guard keeps the job's open, and with it the job's `flock`.

A descriptor that the mount opens for the guard in advance would avoid those, but would keep the file system busy for `umount`.
