# Caching `O_RDWR`, and depending less on tracing

**Problem.** A direct read into a shared mapping lost its data if the page was dropped, unless the mount could find the buffer in `/proc`. Each unlock and each `mmap`
of a direct open dropped all pages. An untraced `RWF_APPEND` overwrote another host's append. A cached append was visible at a wrong offset.

## Reads into mappings

| Option | Result |
|---|---|
| An error for a direct read with an unknown buffer | Not built. The mount knows neither when the pin began nor when `mmap` dropped a page, so unrelated reads would fail. |
| Cache every readable open | Not built. The kernel splits a cached append, so `a+` would lose its atomicity in a fault. |
| Cache `O_RDWR` without `O_APPEND`, and write back without a drop (chosen) | It needs the three fixes below. The tracing of direct reads stays for `O_APPEND` and `O_DIRECT`. |

A child calls `sync_file_range` at an unlock. Before Linux 6.16 that waits for no reply, so it calls `fdatasync` there. Children are now reused.

**Appends at a wrong offset.** Every raise beside a cached writer now borrows the inode's lock, not only after its first append. That fixed Linux 7.3, but 6.1 still failed 3 of 3 runs,
always in the append's first page. A reader there sleeps for the locked last page while it holds the earlier ones, so no drop helps. Storing the file's bytes over the copy does.
`fuse_notify_store` raises the size just before it copies, so by reading a window without a sleep remains.

**False `EINTR` and SIGBUS.** A cached write can hold the inode's lock and wait for a short fill, which waits for that lock. Caching extended this deadlock to every mount.
The MDS now announces a truncate, and a child holds the lock across it. The first version still failed 7 of 7 runs of `client/mapping-beside-cached-write-gets-sigbus`, because the push overtook
the reply to the writer's last commit, whose bytes still counted in the size. With a wait for that reply, it passed 858 rounds in 3 runs. The announcement waits for at most 1 s, so overload can still cause the errors.

**Zeros beside truncates on other hosts (open).** `client/read-beside-cached-write-gives-zeros` had 38 to 157 reads with zeros in each run, with or without its MDS pauses, against 0 to 8 for the previous release.
The kernel splits an unaligned cached write, and a truncate between the parts leaves a hole. A traced extension now keeps the write grant between them, as an append does.
That left 0 to 12 such reads in four runs.

**An announcement that ended while a write awaited its grant** (d9d130be) was meant to prevent a stall of 2 s. But the truncate then overtook a write that held the inode's lock.
Without a fault, 3 of 3 runs of 25 s had short reads and SIGBUS, two with zeros. With the wait restored, 0 of 4 failed, and the script above had no zeros in 4 runs without its pauses.
The stall did not return. `client/truncate-overtakes-cached-write` failed 3 of 3 runs before and 0 of 4 after. With MDS pauses of 2.6 s, 1 of 3 runs still had a short read and SIGBUS.

**A wait of 250 ms** followed a partial write to an evicted page, and ended with a guess. A child now asks `mincore` after 0.5 ms.

## Untraced appends

`fuse_write_flags` omits `RWF_APPEND`, so its WRITE equals that of a `pwrite` at the kernel's size. After a push and one pass of the inode's lock, only a race is ambiguous.

| Option | Result |
|---|---|
| No tracing, and `ESTALE` for each ambiguous write (a prototype) | 189 of 400 racing appends failed on every mount. |
| Tracing first, and `ESTALE` only without it | Traced: 0 of 400 failed. Untraced: 170 of 400 failed, and so did 7 of 100 racing `cp` commands. |
| `EINTR` instead, while the mount raises the size (chosen) | The offset of the repeated call tells its mode, so Python saved every record. The C library does not repeat it. |

A write over zeros, beyond the end after a truncate, or in sequence after `O_TRUNC` is taken for a `pwrite`. Refusing those would break hosts that fill their parts of one file, `copytruncate`, and `echo >`.
An untraced `RWF_NOAPPEND` gets `EOPNOTSUPP` instead of an overwrite, because `O_TRUNC` and failed writes can make the bounds wrong, and an append would then destroy data.

The mount no longer reads its callers' descriptors for the kernel's size, nor their system calls for `chattr`, `setxattr` and `utimensat`. An open is traced only beside another host's `O_RDWR`.

## Cost

Ranges of three alternating runs on tmpfs, at a load average of about 200 on 32 cores.

| Through `O_RDWR` | Before | After |
|---|---|---|
| A warm read of 4 KiB, µs | 322 to 420 | 41 to 51 |
| 128 MiB in writes of 128 KiB and one `fsync`, ms | 351 to 368 | 532 to 572 |
| An unsynced extension by 300 bytes, µs | 71 to 115 | 48 to 72 |
| The same by 4 KiB, unaligned, µs | 118 to 125 | 290 to 344 |
| An unsynced aligned overwrite of 4 KiB, µs | 67 to 98 | 77 to 145 |
| A SQLite insert; a select, ms | 20 to 23; 3.0 to 3.1 | 20 to 23; 3.6 to 4.6 |
| An untraced `O_RDONLY` read of 32 MiB beside another host's `O_RDWR`, ms | 79 to 127 | 269 to 311 |

Writes pay for a copy into pages that are then dropped, and the kernel splits an unaligned one. Keeping those pages needs proof that no fill has replaced them.
