# Every handover from a Linux writer took 80 s

- **Found by** the independent attempt to break the [marks for recalls](linux-unmarked-recall.md). Without a fault, and with `sync`, another host's
  write, truncate or set-ID `chmod` waited for 80 s behind a Linux host that had synced the file and kept it open.
- **Cause:** a recall can cancel a flush without a trace, so each one left a mark. No evidence about a recall can be exact: a process
  that exits while the LAYOUTRETURN is pending skips its flush and sends nothing.

## Fix

The MDS no longer recalls the layout. It fences the mirrors between two flushes, and the host keeps a layout that is now *indirect*. A data server (DS) offers every
Linux call that it refuses for its epoch to the MDS, which executes it as its own READ, WRITE or COMMIT if that epoch is an indirect one.
No request of Linux fails, so no flush is interrupted and no mark is needed.

| Question | Choice |
|---|---|
| Who knows that a layout is indirect? | The MDS decides. A DS needs no durable state. |
| A flush begins between the fences of two mirrors. | The last query announces the fence, and the DS holds new WRITEs for up to 0.5 s. Without that the result is a repair, not a loss. |
| Both mirrors pass the same WRITE. | It [runs once](indirect-write-runs-twice.md). A retransmission gets the first result. |
| The MDS restarts, and Linux discards the layout. | An indirect layout is stored as a mark that only the next term loads. |
| A DS of the layout fails. | A recall and a mark, as for a direct layout. Each change by another client first asks the layout's servers, so that it cannot overtake the report. |
| The host's own truncate | It still recalls the layout, because only the return shows whether that call's flush succeeded. |
| A process exits while its host rebinds a lost connection, and skips its flush. | The recall's mark used to cover that by chance. A rebinding now delays other hosts' changes of that host's open files for 80 s, as a reclaim does. |
| The contention ends. | The layout stays indirect until the close or a restart. The first version recalled it after 2 minutes. The independent attempt to break it found that an `O_DIRECT` write on 6.1 then returned 0 without a fault (`linux/direct-write-returns-zero-after-contention`). |

A recall remains for a flush that lasts over 30 s, a file under repair or at its quota, a set-ID file, and a layout that was granted twice,
because `ff_lseg_merge` cancels the writes under the first reply.

| Rejected from the source | Reason |
|---|---|
| The MDS as an NFSv4.1 device | The MDS does not know the address that the host mounted, and Linux would trunk another one into that mount. |
| Reactivating the old filehandle for each turn | One handle would span the epochs of other writers. |

## Measurements

On 6.12 and 6.1 under emulation, at a load average of 100 to 170, one run each:

| Case | 6.12 | 6.1 |
|---|---|---|
| Four handovers from an idle writer | 0.03 to 0.04 s | 0.02 to 0.12 s |
| From a writer that calls `fdatasync` without a pause | 10.1 s | 10.1 s |
| `close` of 200 MiB under an indirect layout | 25 s | 44 s |

None gave a mark or a repair.

## Cost

- An indirect write passes through a DS and the MDS once for each mirror. At a quota it fails with `EIO` before it fails with `EDQUOT`.
- It clears set-ID bits for root too, and it waits during an MDS outage.
- One write, truncate or set-ID `chmod` by another host makes the rest of that open indirect.
- An MDS restart marks the file for 80 s.

## Tests

`test/scenarios/linuxindirect_test.go`, and the scripts `linux/handovers-survive-faults`, `linux/set-id-chmod-waits-for-linux-writer` and `linux/unmarked-flush-undoes-saved-write`.
The `chmod` took 81 s before the fix. Afterwards the three scripts passed 3, 4 and 4 runs, on 6.12 and 6.1, and failed none.
