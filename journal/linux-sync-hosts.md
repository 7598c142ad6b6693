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
| **Keep the evidence, drop the timer** | Chosen. A [killed write](killed-linux-writes.md) that leaves no trace has its own protection. |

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

A DS can make Linux report only `EIO`.

| Answer to a refused write | With `sync` | Without it |
|---|---|---|
| A recall cancels it, and the repetition goes through the MDS (081a30b4) | `EDQUOT` | `close` succeeds, and the data is lost. |
| **A count of 0, and then the recall** | `EIO`, and `EDQUOT` from the next write | `close` fails. |

The first design was withdrawn, because one forgotten mount option lost data without a fault.

- An overwrite needs no quota.
- A file that fills its quota is recalled during its LAYOUTCOMMIT, or after 250 ms without a write, so the next write gets `EDQUOT`. Without that recall,
  `TestQuotaErrorsReachApplications` got `EIO`. It costs a file that is open with `O_RDWR` the 80 s of any recall. If it meets a new flush, it could cancel
  the count of 0, so that flush is delayed, and counts as interrupted. On a mount with `sync`, 16 files were filled and written again after 0 to 2 s:
  12 got `EDQUOT` and 4 `EIO`, against 16 `EIO` without the recall. The third release gave 12 `EDQUOT` and 3 `EIO`, and exceeded the quota once.
- After a fault, `close` may have succeeded. Without an exemption, `linux/quota-keeps-interrupted-close` kept 8 KiB of 2 MiB. A host with `sync` can send the same requests,
  so one of them must lose. The first flush that extends the file is therefore exempt: one `write` with `sync`, instead of all writes for 80 s.
- An interrupted flush has no LAYOUTCOMMIT. Its reservation now lasts until a mirror has shown what it stored, also through a later grant.
  A writer that needs the bytes causes that query, so it no longer [waits for a stopped mirror](concurrent-linux-writers-exceed-quota.md).
  It covers the longest mirror, which a repair can make the size. With the shortest, 2 of 65 rounds of `linux/eight-flushes-exceed-quota` exceeded the quota. The exemption was the wrong guess again.
- An error status from the DS would also make Linux repeat the write. It was rejected, because each report would start a repair.
- Granting no layout while less than 1 GiB is left would give `EDQUOT` for every flush below that size, and need no exemption. It was not built: the MDS would carry
  all data of small quotas, and reaching that threshold would recall every writer. It would also relay the `O_WRONLY` files of correct hosts, and a single `write` of up to 2 GiB could still cross the limit.

## A false declaration

A mark lasts while there is evidence: statistics or a mirror show unsaved bytes, a flush was refused its layout, or the next flush has a layout and has saved nothing yet.
Without evidence, only the timer could protect readers, and it would delay them for every write-only file.

Relaying a host that seems to lack `sync` was [built only later](false-linux-sync-declaration.md). No code in `fs/nfs` puts `SB_SYNCHRONOUS` into a request, and the only sign, a late write-back, also follows
a killed `write`. One canceled job would then cost a correct host its layouts.

No request can show a missing `sync` before the first loss. For each flush of a `close` or an exit, a host with `sync` sends the same requests if its process calls `write` with those bytes at that moment, and is killed where
the other one returns. Only relaying every `O_WRONLY` descriptor would therefore protect both. The timer is no substitute: these three scripts were marked as failing at ca1c134a too, which had it.
They run on a falsely declared host, and failed in their one run each: `linux/close-under-false-declaration-loses-data`, `linux/exit-under-false-declaration-skips-flush` and `linux/flushes-under-false-declaration-undo-saved-write`.
