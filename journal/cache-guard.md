# A guard for silent mounts, and waits without guesses

**Problem.** [Pushes](pushed-file-versions.md) left three kinds of wrong results. Each came from a wait that ended by a timer or was skipped: for a silent mount,
for a mount in its own change, and for the [announcement of a truncate](cached-read-write-opens.md).

## Silent mounts

| Option | Result |
|---|---|
| The MDS waits until the mount answers | Not built. A dead reader would block writers for its whole lease of 90 s, and its kernel would still be wrong afterwards. |
| No page cache | Not built. `generic_copy_file_checks` and page faults still use the kernel's size. |
| A second process revokes (chosen) | `client/silent-mount-keeps-old-pages` covers a pause, a pause across an MDS restart, and SIGKILL. |

- **No new message.** Every RENEW_CACHE also renews this lease, and the MDS refuses it while a callback has failed. The lease is 5 s, because one of 2 s would empty every cache in a slow failover.
- **Replies in flight.** A mount can stop between its check and its `write` to the device. A short READ would then expose zeros below the raised size, and `SEEK_END` would return 2^62.
  The reply's error number is therefore read from shared memory. `FUSE_NOTIFY_RESEND` needs Linux 6.9, and would repeat changes too.
- **Locked pages.** A drop stops at the first page with an unanswered READ, which a paused mount usually has. The guard splits the range whenever a thread sleeps for a page.
- **A cloned descriptor.** With a shared one, the requests of a killed mount would never end, and nor would the guard's threads that wait for their pages.
- **Restarts.** Waiting 5 s in every save while any mount is dead would multiply the restart stall by 30. The MDS instead records which clients are mounts, and which writers share their file with one.

A file that the silent host has open for writing is not fully revoked. The kernel has one size for transfers and appends, and a drop loses a direct read into a mapping,
whose pins last as long as the pause. Either would turn a plain MDS outage into a loss.

## A mount in its own change

The push was skipped because of a cycle: A's commit waits for B's push, that for B's write, and that for A's layout. Only `fsync` and `close` need the push, so the commit now
returns, and a reminder makes those calls wait. A second request after every commit would have cost a round trip whenever a file has a reader.

A Linux host's push has no size, and fetching it can wait for that host. After 20 ms the mount revokes the file instead, so Linux's LAYOUTCOMMIT and CLOSE can wait.
`linux/fuse-transfer-misses-linux-append` missed 1 of 20 appends before. Its `write` and `fdatasync` reach only data servers. The record of their flush therefore waits for the push.
Refusing layouts for each file that a mount has open would need a recall at every `tail -f`, with its mark.

A host that stores to a mapping reads the pushed range again, and drops only the pages whose digests differ. A list of exact ranges would be unbounded, and Linux gives none.

## Truncates

The announcement now lasts until every mount holds the inode's lock, and the hold until the version arrives or the session is lost. A timeout restarts the truncate.
Two truncating hosts used to wait for each other, and both gave up. A SETATTR in progress now lends its lock, because its reply sets the size anyway.

A truncate between the parts of a split write left a hole, because the recall was deferred for only 1 s. That deferral is gone, and a first part that was cut is written again.
A raise that stops waiting for a lowering reply now fails the endangered fill.

**A wrong guess.** A truncate first returned once its push was merely pending. At 300 ms of latency, `client/msync-during-truncated-page-drop-loses-store` got SIGBUS.

## Preempted readers

At a load average of 200, `client/follower-reads-cached-append-on-linux-6-1` once got wrong bytes. The run did not record them. No push can cause that, because each `read` asks the mount,
so the likely cause is the known window in `filemap_read`. A raise now waits for the file's runnable readers if a page has had padding or a misplaced append.

## A write that arrived as zeros

`client/truncate-overtakes-cached-write` still gave zeros to all three readers at once, in 3 of 4 runs on Linux 6.1 and 6.12. Reading the code showed two races of short fills.
Both are closed, but both were wrong guesses: 3 of 15 runs on 7.3 failed afterwards. A trace showed that the WRITE itself carried zeros, which were then saved.
A child's `stat` had lowered the size and slept for the last page. It zeroed that page after the next write had copied its data there.

Beside a cached writer, only a SETATTR now lowers the size, because it holds the inode's lock until it has zeroed the page. If a deadlock needs the `stat` after all,
the next SETATTR waits for it, and a WRITE that has only zeros in those bytes gets `EINTR`.

Linux 7.3 then passed 28 of 28 runs, but 6.1 and 6.12 still failed 2 of 12. Their readers sleep for a write's last page while they hold the earlier ones, which a
push could have dropped and a fill padded again. On those kernels, such a drop now borrows the inode's lock. One of 10 further runs failed, which 90 traced rounds did not repeat.
Other drops can have the same effect, so a write now also stores its data over a page that may be padded.

## Untraced appends after `O_TRUNC`

The WRITE of such an append equals that of `echo >` byte for byte, so one of the two must get an error when hosts race. Both now get `EINTR`, as without `O_TRUNC`.
