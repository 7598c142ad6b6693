# A recall at the start of a flush hangs Linux

This bug is open. It came with the [refusal of layouts for contended files](linux-unmarked-recall.md#contended-files), which is part of a fix for lost data and therefore stays.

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

## Fixes that were considered

None was built. The LAYOUTGET of such a flush has the same arguments as that of a new one, so only its arrival soon after the LAYOUTRETURN can identify it.

| Answer to a LAYOUTGET soon after a recall | Drawback, from the source |
|---|---|
| The layout that restarts a flush | A call that flushes a single page in that interval fails with `EAGAIN`. The interval would be far longer than the race. |
| A real layout | It needs another recall, which restarts the mark of 80 s. A host that keeps writing meets the same race again, or starves the others. |

## Test

`linux/unmarked-flush-undoes-saved-write` now gives `close` 200 s. It counts as the known failure only if the stack is in `folio_wait_writeback`, no RPC but a lease renewal is pending,
and all earlier files pass the checks for stale and lost data. Both hangs of the runs with 200 files ended that way. The script passed 3 of 3 runs,
and failed 3 of 3 on 573aadc with 2 to 5 lost writes.

Any test in which a second writer causes a recall can meet this race by chance, such as `TestTwoHostsShareFiles`, `TestCheckerPassesThroughMounts` and
`linux/exit-beside-second-writer-skips-flush`. They do not aim the recall at the start of a flush, and have no exemption.
