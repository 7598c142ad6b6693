# Linux read zeros beyond another host's truncate

- **Found by** the earlier [study of the Linux client](linux-close.md#what-no-server-can-do). A read of a file that had been shortened from 8,192 to 100 bytes returned 8,092 zeros.
- **Cause:** Linux fills a short read with zeros up to its cached size, and neither LAYOUTGET nor READ returns attributes.
- **Fix:** the [earlier verdict](reads-and-clocks.md#a-size-from-before-a-truncate) that no server can refresh that size missed state recovery. A truncate ends all layouts, so the host
  must ask the MDS before it reads. If it has not got the size since, the answer is `NFS4ERR_BAD_STATEID`, and so is that of the TEST_STATEID that follows. Linux then opens
  the file again, with a GETATTR, and repeats its request. The open never ends on the server, so it keeps its locks and needs no permission or name.
- **Cost:** three more round trips, for which the whole mount waits. An exiting process gives up its flush during any state recovery. Each file that the
  host has open for writing therefore gets a mark, and other hosts wait for 80 s or its close.
- **A failed attempt:** the first version delayed only other hosts' writes to those files. With a similar recovery forced six times a second, 37 of 400 exiting jobs' files then showed size 0.
- **Tests:** `TestLinuxReaderOpensAFileAgainAfterATruncate`, `linux/read-beyond-truncate-gives-zeros`, `linux/writer-reads-zeros-beyond-truncate` and `linux/reader-of-truncated-file-keeps-its-state`.
- **What has no fix:** `nfs_update_inode` accepts a smaller size only while `nfs_have_writebacks` is false, and no callback writes a dirty page.
  `linux/dirty-page-hides-truncate` is an expected failure. It needs a mount without `sync`.
- **A failed attempt for that:** the MDS held such a writer's read for 80 s, until the write-back, and only then forced the recovery. The script passed. With `actimeo=1` and a read 2 s after
  the truncate it still gave zeros, because the host had fetched the size and ignored it. A READ across the end of the file is the same whether the host has accepted the size or not.
  Every writer's read of the last page would thus have to wait for 80 s after any truncate, also with `sync`.

## The wait that this fix causes (open)

The independent attempt to break it polled a file that another host rewrote every 10 s. Each recovery renewed the marks, so an append to an unrelated log never ended.
A recovery now needs a size below one that the host may have cached, and `linux/truncate-of-read-file-blocks-other-file` passes. A file that stays shorter still
causes the wait, so `linux/shortened-file-blocks-other-file` is an expected failure. The alternatives are the zeros, or the old sizes of the failed attempt:

1. A buffered read ends only at the cached size. `nfs_read_completion` fills a reply with EOF with zeros, and `nfs_readpage_retry` turns an empty one without EOF into `EIO`.
2. So the server must cause a request with attributes during that read. Only a state recovery or the return of a delegation has one, and both run the state manager.
3. Every flush waits for that manager, in `nfs4_client_recover_expired_lease` at the top of `pnfs_update_layout`. An exiting process gives up there, before any request.
4. The host then sends the same requests whether a job has exited with dirty pages or still runs with none. In the first case other hosts must wait.

The script reads with `O_DIRECT`, which needs no recovery, but its LAYOUTGET equals that of a buffered read.

That comparison at first missed the size from a host's own writes, which `linux/second-rewrite-gives-writer-zeros` shows. A host with the file open for writing now always recovers.

## Three more causes

A relayed run of `linux/reader-of-truncated-file-keeps-its-state` read 1,000 zeros. The causes came from the source, and each was then reproduced alone. No capture was needed.

| Cause | Before the fix, on 6.12 | Fix |
|---|---|---|
| The check preceded the READ, which then waited for a truncate. | `linux/read-during-truncate-gives-zeros`: 7 of 502 relayed reads, and 0 of 84 direct ones | The check follows the read, with the size that it saw. A layout is checked again under the file's lock. |
| A size counted once it was sent. But the caller of a GETATTR applies it, and other threads can complete reads before. | `linux/unapplied-size-gives-reader-zeros`: 1,191 zeros in both modes | `sizerefresh.UpperBound` falls only with the first OPEN, a SETATTR or a reopen. A reopen that a barrier may discard is repeated. |
| A restart forgot the truncate, and a reclaim fetches no size. | The same script: 6,901 zeros in both modes | The inode stores that it was ever shortened. A reclaimed open of such a file has no bound. |

knfsd makes no such check: a first version of the dense script, without pauses between the truncates, got zeros in 2,808 of 2,817 reads there.
On mirrorfs that version completed only 0 and 4 reads, because each recovery met the next truncate. Such a reader waits until the truncates pause.

| Question | Choice | Alternative |
|---|---|---|
| A direct host with write opens has been sent the size | A recovery all the same. It marks each `O_RDWR` file for 80 s, and guards the others. | A wait until the reply is 2 s old, [at first](#a-margin-of-2-s-was-a-guess). |
| What a restart keeps | One flag in the inode | A reopen of every file that is read would put a recovery for each after every restart. |

These recoveries now take turns with those of locks, since a restart during a recovery of several files loses their locks.

## A margin of 2 s was a guess

It spared such a host the recovery, and was listed as needing a stalled thread. A delayed reply suffices: with one write open and a GETATTR reply held for 4 s,
`linux/unapplied-size-gives-reader-zeros` read 1,191 zeros. No request shows that the host has applied a size:

- `__nfs_revalidate_inode` frees the session slot before `nfs_refresh_inode`, so the next use of that slot proves nothing.
- A buffered READ and its LAYOUTGET cover whole pages, and `nfs3_read_done` discards a data server's attributes.

So the margin is gone, and with it the second one in `UpperBound`: any earlier reply with a larger size now costs a second reopen, however old it is.
A lock's refresh includes that reopen. The first read under the lock would otherwise cause a recovery with marks, as for a database after `VACUUM`.
