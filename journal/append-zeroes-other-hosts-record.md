# An append replaced another host's record with zeros (partly open)

- **Found by** the independent test of the Linux client. Two hosts take turns with `echo >>log`. If an idle process on the Linux host has the log open, its next append zeroed the other host's closed record.
  A reader such as `less` suffices, because the appender's own open already counts as a writer. A follower on that host reads zeros there too.
- **Cause:** while a host has a writer, `nfs_update_inode` takes the new size but keeps the cached pages, [as for an overwrite](linux-page-cache.md#what-no-server-can-do). The last page is zero beyond the former size, and `nfs_can_extend_write` sends all of it.
- **Control:** Linux's own server loses the record too. On the fourth release, a direct host kept it unless it read the log. By the source, an outstanding LAYOUTCOMMIT keeps the change attribute invalid, which disables the extension.
  [Relaying `O_RDWR` descriptors](relayed-mappable-descriptors.md) had ended that.

## Fix

The MDS remembers the size that each Linux host has given the file, or has seen at its first open or its latest lock. It refuses a WRITE with `EIO` if that extends the file, and changes
the bytes beyond that size only by replacing their end with zeros (`linux/padding`). All its other bytes are stored first. Linux discards its pages after the error, so its readers get the record too.

Linux repeats a WRITE whose reply is lost or canceled. That no longer extends the file, so the MDS refuses the same bytes for 80 s, or until the host takes a lock.

A direct host's first write descriptor is relayed if the host has the file open already, and another client has had it open for writing since. A contended file gets no mirrored layout while the host's last page can be outdated.
The first version had neither that rule nor the memory of the refusal, and lost the record in 1 of 10 direct runs under load. Which of the two was missing there was not traced.

**Regressions.** The independent test of this fix found four. The first version stored only the bytes beyond the end, and lost another process's overwrite in the same WRITE. It turned a delay of that store into `EIO`.
And it refused a sole writer's own zeros after `fallocate` or an MDS restart, so another client must now be known to have been a writer, and `fallocate` counts as the host's own extension. A truncate by another host had also hidden the padding.

**Beside a mere reader** no error is needed. The OPEN for writing gets `NFS4ERR_STALE` once, and the change attribute is incremented. Linux repeats the OPEN by name, before it counts as a writer, and discards the pages.
That also keeps another host's rewrite, whose loss a second independent test had found. It was at first omitted for a file with a [history of names](truncating-open-escapes-name-history.md), which may need every refusal that a call survives. The independent test of the clients lost a rewrite for that, long after the rename.
It is now omitted only for the [repetition of such a refusal, or of an OPEN that has waited](final-attempt-of-open-is-refused.md).

No reply to that WRITE is right without an error. A program that calls `pwrite` with those zeros and the record leaves the same page, and so sends the same request.

| Option | Result |
|---|---|
| No attributes in the reply to a relayed WRITE | Built. The script still failed. The next OPEN's attributes make the page valid again. |
| Never give a host with a writer the change attribute, so that it extends no write | Not built. Each read would send a GETATTR, and a host that has not written yet keeps a valid one. An OPEN that overtakes the host's CLOSE would keep outdated pages. |
| Keep the stored bytes, and report success | Not built. A program that writes those zeros would lose them silently. Every later append repeats them, also after an MDS restart. |
| A delegation, whose return invalidates the change attribute | Not built. The MDS has no delegations. |
| **Refuse the WRITE, and store its other bytes** | Chosen. |

**Cost.** Such an append reports `EIO`. Without `sync`, Linux repeats that error at each `close` of the file until a process calls `fsync`. Under an indirect layout, the writes until its recall fail too, and are not stored.
A program that does write such zeros gets `EIO`, also for an equal retry within those 80 s. An extending WRITE whose byte at the former end is zero can cost one read.
A refused OPEN costs a round trip and a commit, and unhashes the dentry: `/proc` shows the reader's file as deleted, a mount on that file is detached, and a bind mount of it cannot be bound again.
The independent test found that regression (`linux/open-beside-reader-marks-file-deleted`). It was accepted, because the refusal prevents a silent loss of saved data. That test also found that a denied open took the one refusal, which is fixed.

## What remains

- Beside a writer, a write that does not extend the file still stores the outdated page, and so does an append to a page that another host has overwritten.
- So does a write beside a reader that has outlasted an MDS restart, or whose open was refused for a former name instead, or through a descriptor that was opened without a name or concurrently with another.
- A mirrored layout bypasses the MDS. A host can get one again 10 minutes after the contention, or after an MDS restart.
- A restart forgets an append that preceded it, and the refusal, so a repetition then stores the zeros. Storing nothing would avoid that, but `echo` ignores an error of `close`, and would lose its record each time.

A lock on the file itself discards the pages, and avoids all of it.

**Tests:** `linux/append-after-open-zeroes-saved-record` has an idle descriptor in each access mode, a rewrite beside a reader, and four writes of zeros that must succeed. `TestOnlyZerosOverAnotherClientsAppendArePadding` covers the rule.
`linux/append-after-open-gives-eio` and `linux/overwrite-after-open-zeroes-saved-record` are expected failures.
