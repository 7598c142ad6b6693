# A recall at the start of a flush hangs Linux

It came with the [refusal of layouts for contended files](linux-unmarked-recall.md#contended-files), which is part of a fix for lost data and therefore stays.

- **Found by** a full run of the reproducers. In `linux/unmarked-flush-undoes-saved-write`, a `close` did not return before the guest's timeout of 600 s.
- **Symptom:** the caller waits in `folio_wait_writeback`, and the guest has no RPC pending. The MDS shows the file as awaiting a flush, with no write intent.
- **Cause:** the [kernel's fallback to the MDS](linux-client.md#the-hang-of-two-writers) loses the requests that are queued for mirror 1.
  No WRITE precedes the LAYOUTRETURN, so `WasStoppedHalfway` is false and the flush is refused without a restart.

The trace of one hang has, within 11 ms: the recall, a LAYOUTRETURN and a refused LAYOUTGET from the closing thread, `pnfs_mds_fallback_pg_init_write`,
and a WRITE through the MDS that starts at offset 4096. The first page is never written.

## Measurements

Each round aims a recall at the start of a flush of 1020 KiB, on Linux 6.12 with two emulated CPUs, at a host load average of 50 to 120. The rate depends on the timing of the loop.

| Servers | Loop | Rounds | Hangs |
|---|---|---|---|
| With the refusal | The script's loop with tracing, 8 guests | 1842 | 4 |
| 573aadc, without it | The same, 5 guests | 1143 | 0 |
| With the refusal | The script with 200 files, 4 guests | 409 | 2 |
| With the refusal | The same with a new thread for each `close`, 7 guests | 1400 | 0 |
| With the refusal | That variant with 30 files and 40 kprobes to slow `ff_layout_pg_init_write`, 5 guests | 150 | 0 |

Three of the four traced hangs had the fallback event among the last 45 events, which were all that was printed. Linux 6.1 and the mount option `sync` were not measured.

## Fix

**A host that has lost a layout with several mirrors is refused no layout of that file until it has received one with a single mirror, or has closed the file.**
`ff_layout_pg_init_write` answers a changed mirror count with `EAGAIN`, which releases the requests of all mirrors, and the flush starts again.
The rule needs no statistics and no timer.

That layout is now an [indirect](linux-indirect-layouts.md) one, which works, so a new flush simply uses it. The earlier layout on no device gave
`EAGAIN` to every call that flushes a single page, and could therefore be used only after a visible interruption. Most handovers now need no recall at all.

**Failed attempt:** an indirect layout at a quota too. `TestQuotaErrorsReachApplications` then got `EIO` in place of `EDQUOT` on all four client versions.
A flush that fails in any case therefore still gets the layout on no device.

## A new mirror that the host cannot reach

Linux also falls back by itself if it cannot connect to a mirror. `linux/unreachable-new-mirror-hangs-flush` kills one mirror while a flush connects to the other, and lets
the replacement refuse the host. On 6.12 that `fsync` was blocked in 3 of 3 runs. The two that looked found it waiting for a page with no pending call.

**Fix.** If the return of a recalled layout shows neither a WRITE nor an error, its flush was connecting. That flush gets an indirect layout, whose single mirror makes it start
again before it connects to anything. The script then passed 3 of 3 runs, one of them on 6.1. The cost is that the rest of that open is indirect.

**What remains.** A layout can also end in the microseconds between the two mirrors of a later page. `linux/unreachable-new-mirror-hangs-large-flush` aims at that with
thousands of scattered pages. It hung in 1 of 18 runs, which had 1, 2 or 4 CPUs. A trace showed the fallback in mid-flush, and one run was still retrying a
delayed request when it was ended after 50 s. Six more runs, which killed the mirror at its first WRITEs, passed. It is marked as an intermittent failure. No remedy was kept:

| Remedy | Drawback |
|---|---|
| An indirect layout after every interrupted flush | It was built, and passed one run of the script and of three kernel tests with data server faults. But one failed server would send all of its active writers through the MDS until they close, to prevent a hang that needs a second fault. |
| The same, only if the return shows unequal requests to the mirrors | Not built. Each mirror sends its earlier requests before it asks for a layout, so in the case that hangs both have been given the same ones. |
| The first, with a recall of the indirect layout when it is idle, or after 10 to 30 s | It was built. That recall cancels writes too. Of four `O_DIRECT` writers on 6.1, three got a count of 0 again 13 s after the fault, against none without it, in one run each. |
| The layout on no device | It gives `EAGAIN` to a program after an ordinary fault. |
| `FF_FLAGS_NO_IO_THRU_MDS` | Later kernels keep that flag for the life of the inode, which would break every later refusal. |

## Test

`TestRecalledLinuxFlushIsRestartedBeforeItIsRefused` returns a layout with clean statistics, which was refused at once before the fix.
`linux/unmarked-flush-undoes-saved-write` no longer accepts the hang. It met the race in about one of 400 rounds, so its runs alone do not prove the fix.
`TestTwoHostsShareFiles` now forbids every fallback of a flush that has chosen its mirror count.
