# What the declaration `linux-sync` lets the MDS assume

**Problem.** Every Linux host was treated as if its `close` could have left dirty pages. A marked file therefore made others
[wait for 80 s](linux-read-layout-marks-writer.md), and could [grow 1 GiB past its quota](synced-writer-exceeds-quota-after-fault.md). A refused write gave `EIO`.

With `sync`, `nfs_file_fsync` repeats an interrupted flush before the `write` returns. A page is then dirty between two calls only
after a store to a shared mapping, which needs `O_RDWR` and never extends a file, or after a process was killed in a `write`.

## Marks

A mark had two parts: evidence of certain dirty pages, and a timer for the pages that leave no trace. The timer is now dropped unless a mapping can be involved.

| Option | Result |
|---|---|
| No marks on a host with `sync` | The prototype lost another host's write in `linux/mapped-close-during-pause`. |
| No marks on a file without an `O_RDWR` open | Not built. The late write-back of a process that is killed during a DS fault would undo later writes. |
| **Keep the evidence, drop the timer** | Chosen. A process that is killed in the milliseconds in which a recall interrupts its `write` without a trace is not covered. A [recovery](linux-size-refresh.md) has its own wait. |

The access of an open is no guide, because Linux merges `O_RDONLY` and `O_WRONLY` into one. The MDS records whether one OPEN asked for both.
A recall that starts after the host's unlock, while another client has the lock, needs no timer either.

| Script in `linux/` | Wait before | After, in one run |
|---|---|---|
| `truncate-waits-after-data-server-pause` | 80 s | 0.2 s |
| `shortened-file-blocks-other-file` | Over 10 s | 0 s |
| `own-truncate-beside-reader-waits` | 8 of 8 writers | 0 of 8 |
| `fallocate-beside-linux-writer-blocks-file` | 80 s | 0.5 s |

**A wrong guess.** The first version waited for a further write after any return with unequal statistics. `linux/own-truncate-of-synced-file-hangs` still took 80 s,
because a page that is rewritten before its COMMIT counts twice. That wait now needs a mirror that has failed.

## Quotas

A DS can make Linux report only `EIO`. So the MDS answers a refused write with a recall, which cancels it. The host repeats it, is refused a layout,
and gets `EDQUOT` from the MDS's own WRITE. Without `sync` that recall would let a `close` succeed, so a host that has lost the declaration keeps the count of 0 and the exemption.

- The exemption is replaced by the rule that an overwrite needs no quota.
- An interrupted flush has no LAYOUTCOMMIT. Its reservation now lasts until a mirror has shown what it stored, also through a later grant.
  A writer that needs the bytes causes that query, so it no longer [waits for a stopped mirror](concurrent-linux-writers-exceed-quota.md).
- **Cost:** Linux 6.1 repeats no canceled `O_DIRECT` write, so by its source that write returns 0 instead of `EIO`. The next one gets `EDQUOT`.
- An error status from the DS would also make Linux repeat the write. It was rejected, because each report would start a repair.
