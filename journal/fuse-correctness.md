# Wrong results of the FUSE mount

Source lines are those of Linux 6.12.124. The fixes ran on 7.3. The cases of lost writes, data at exit
and a renamed working directory also passed on 6.1 and 6.12 in QEMU.

## A dirty page overwrote newer bytes

The kernel drops a page before a direct write (`fs/fuse/file.c:1581`), but a concurrent store faults the
old bytes in again, and the write-back sends the whole page.

| Option | Verdict |
|---|---|
| Write everything through the page cache | On paper: `fuse_fill_write_pages` (`file.c:1211`) ends a request at the first incomplete page, which tears appends between hosts. `O_DIRECT` would still bypass it. |
| Keep a copy of each page, and write the difference | On paper: it doubles the memory of every file opened with `O_RDWR`. |
| Record the bypassed bytes until their page is filled again, and leave them out of write-backs | **Built.** Recording them only during the write would not do before 6.16, where a write-back is a copy that an invalidation does not wait for. |

The first version cleared the record after the READ, which lost a write during the READ. Three more
faults were of this kind: the zeros after the end of a mapped file overwrote another host's append;
`O_TRUNC` wrote dirty pages back after the truncation; and stores beyond the size that the kernel knew
were discarded even under a lock (`fuse_send_writepage`, `file.c:1859`). No reply to OPEN or SETLK has a
size, so the mount stores the file's last byte with a notification.

One of 1,500 appends was still lost once, in a test run whose child processes caused write-backs. On 7.3 a write-back
evidently zeroes the page beyond the kernel's size, which includes an append only after the reply. With `sync_file_range` in
a loop, 272 of 400 appended bytes became zeros. The mount now raises the kernel's size before it drops the page, and
treats filled bytes beyond that size as padding.

## Mapped data at exit

RELEASE is a background request (`fuse_file_put`, `file.c:102`), so the write-back is the last chance.
Its reply now waits for the save, unless a close will follow or an invalidation is writing one page at a
time. Before 6.16 `munmap` does not wait for that reply, so there the host's later changes wait for it.
A message outside the file system can still overtake the data on those kernels.

Writing 128 MiB through a mapping took 0.34, 0.26 and 0.27 s before and 0.35, 0.28 and 0.25 s after.
4 KiB appends with fsync: 15,181, 15,985 and 10,827/s before; 15,497, 13,664 and 12,374/s after. The runs
alternated on a busy machine, and the new mount also had the new write-back, so they exclude only a large loss.

## HDF5 in SWMR mode

The guess was stale pages alone. Without any cache, 78 of 86 reads were still wrong: an overwritten index
is visible once a mirror has it, but the chunks that it names only after the commit, up to 1 s later.
Both sides needed a rule.

- **Reader.** OPEN reports whether another client has the file open for reading and writing. That open
  then uses no page cache, read-ahead or cached size. Dropping old pages within a READ was rejected: two
  READs would wait for each other's page locks. Any writer as the condition was rejected too, because
  append-only files are consistent in the cache and are the common case.
- **Writer.** An overwrite that is not whole blocks waits until all earlier writes are visible. Ordering every
  overwrite would leave databases one write in flight. Ordering only while a reader exists would be
  exact and free, but needs a recall at the reader's open. It belongs with the exact client cache.

## Working directories

Any failure of a revalidating LOOKUP but ENOMEM and EINTR detaches the entry (`fs/fuse/dir.c:195`,
`fs/dcache.c:1602`), and FUSE has no notification for a move. Only a lookup of the new name attaches it
again (`d_splice_alias`, `dcache.c:2952`). Doing that before the failing reply is useless, so it happens
during the second LOOKUP that follows. Until some process uses either name, `getcwd` gives the old path.

## ESTALE

A stress test of 13 calls on two mounts got ESTALE from `chmod` of a removed directory. Requests on a
removed directory now give ENOENT. The checker got ESTALE from an open while the mount was paused for 3 s.
The pins of a repeated walk ended after 1 s, which a test with `O_PATH` confirms. They now
last until the open, or for a minute.

Once a new inode's attributes had no timeout, `lstat` of a symbolic link that another host kept replacing got ESTALE in 4 of 2,000 calls. A link, a
FIFO or an unreadable file cannot be pinned, so the GETATTR of a repeated walk now falls back on the attributes of its LOOKUP.

## Exit during an outage

An exiting process ignores SIGKILL (`prepare_signal`, `kernel/signal.c`), so nothing shows it. The mount
now reads the exit status in `/proc/ID/stat`. A process that calls `exit` itself must wait, because its
status promises saved data, and a later SIGKILL cannot be seen.

## What the kernel rules out

| Case | Source | Attempt |
|---|---|---|
| `syncfs` | `fuse_sync_fs` (`fs/fuse/inode.c:711`) returns 0 if `!fc->sync_fs`. Only virtiofs, `fuseblk` from 6.18, and `FUSE_HAS_SYNCFS` of protocol 7.47 set it. Linux 7.3 has 7.46. No request arrives, so the call cannot fail either. | The mount serves SYNCFS and asks for the flag; no kernel with the flag was available. Mounted as `fuseblk` on a loop device, another mount saw the data after `syncfs`; as `fuse` it did not. `fuseblk` was not kept: it needs root and a device, helps neither 6.1 nor 6.12, and makes the mount look like a local disk. On paper, a dirty page as a signal does not make the call wait (`file.c:2193`), and a dirty inode needs the write-back cache (`inode.c:499`). |
| Locks on a directory | `fuse_dir_operations` (`dir.c`) has no `flock` or `lock`. | None: no request arrives. |
| `RWF_APPEND`, `RWF_NOAPPEND` | `fuse_write_flags` (`file.c:1103`) sends only the descriptor's flags. | Inferring them from the offset would sometimes turn an append into an overwrite. The mount now reads `/proc/ID/syscall`, but only once the flags can matter: after another host has changed the size, or for an `O_APPEND` write that is not at the kernel's size. A 100-byte append then took 50 to 71 µs instead of 27 to 33, on a busy machine; other writes were unchanged (27 to 42, and 25 to 46). The flags of io_uring and AIO are in no register. |
| The position after an append | The kernel adds the count to its own size (`file.c:1733` to `1741`), and the reply has no offset. | An open or a lock for reading now raises that size. |
| `O_APPEND` set later on an `O_RDWR` descriptor | The cache mode is fixed at the open, and a cached write can be two requests (`file.c:1211`). | On paper: making every `O_RDWR` open direct would take the read cache from SQLite and HDF5. The count of `write` now reveals a second request. If that would not be adjacent, it fails, and the call returns a short count. The lengths of a vector are in the caller's memory, and reading that could fault into the mount. |

## The differential test

It compares the step during which each mtime was set, which is stricter than their order. It found the
`O_TRUNC` fault and the stale size above, EACCES for listing a directory without search permission, a
failed `flock` upgrade that kept its lock, and a new bug: a write-back filled the credential cache with
the opener's user and its thread's later groups. It also found the mtime of the commit by itself.

It leaves out the set-ID bits of files. The mount clears them at a commit while any unprivileged
writer has the file open, and keeps `S_ISGID` without `S_IXGRP`; POSIX allows both. It calls `fstat` before an
append that moves the position, and repeats a lock that a RELEASE in transit still blocks.

Seeds 1 to 240 of 1,000 calls passed except 174, the credential cache. After that fix, 170 to 409 passed.
Six seeds of 600 calls passed on 6.12 without the mtimes, because the guest's clock differs. On 6.1 five
stopped at the reference, a tmpfs without `user.*` attributes or `O_DIRECT`, and one at `ENODEV` for a mapping.
