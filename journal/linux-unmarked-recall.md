# A recall canceled a flush without a mark

- **Found by** the first release's own analysis, and reproduced by the independent test of the Linux client. In 4 or 5 of 30 files, another
  host read old data after a Linux `close`, and the late write-back then undid its saved write.
- **Cause:** Linux [reports no WRITE that is canceled before it is sent](linux-close.md#what-no-server-can-do), and only reported ones gave a mark.

## Fix

Every recall of a used write layout now leaves a mark. Two recalls are exempt: one that follows a failed write at a quota, and one for the
holder's own truncate or change of the mtime, during which Linux holds the inode's lock. A mark without a visible interruption gives no
exemption from a quota. It ends at the host's own truncate, if the host was silent for 2 s after the recall, because that call's flush is then a new one.

A reclaim can cancel a flush in the same way. A reclaimed open for writing delays other hosts' writes and truncates for 80 s, but not their
reads, which would stop every listing of the nightly run after a restart. A read in that case can still be old.

## Contended files

With those marks alone, each handover of a lock between two hosts would take 80 s, and a host that keeps writing would starve the others.
A Linux host that meets another writer therefore gets `NFS4ERR_LAYOUTUNAVAILABLE`, and writes through the MDS. That needs no recall.

The first release had dropped that answer because of [a hang in Linux](linux-client.md#the-hang-of-two-writers), which needs a flush that an earlier
layout's end has interrupted. A host whose last layout has ended with more than a page unfinished first gets a layout with one mirror on no device. By the source,
`ff_layout_pg_init_write` then fails with `EAGAIN` for the changed mirror count, which releases the requests of all mirrors, and the flush starts again.

The first version gave that layout after every recall. The independent attempt to break it found that a buffered call which flushes one page then fails
with `EAGAIN` (`linux/buffered-write-after-recall-gives-eagain`), which is now left to a visibly interrupted flush. By the source, a recall in the microseconds between the
two mirrors of a flush's first page can therefore still cause the hang, [as it later did](linux-fallback-hang.md). A real layout in that case would let a host that keeps writing starve the others.

A temporary build that recalled in the middle of each flush ran 303 rounds on 6.1 without a hang or a late refusal. With a direct refusal, 304 rounds had
3 late refusals, but no hang either, so that run does not prove that the extra layout is needed.

| Idea, none built | Verdict from the source |
|---|---|
| Two recalls in one callback, whose second status tells whether the layout is still in use | The canceled flush can end between the two. |
| Block new flushes by keeping the host's state manager busy | An exiting process then skips its flush without any request. |
| Hold the WRITEs on the data servers instead of a recall | Exact and fast, but one filehandle would have to outlive its epoch. |
| CB_GETATTR | It needs a write delegation, which changes opens, locks and attributes on the host. |

## Cost

- The first handover from a Linux host that keeps the file open takes 80 s, and up to 140 s if it keeps writing. So does another host's truncate,
  and another host's `open` or `stat` after a repair has recalled the writer. The option `sync` does not shorten that.
- Writes to a contended file pass through the MDS, one at a time.

## Tests

`test/scenarios/linuxhandover_test.go`, whose tests fail without the change, and the script `linux/unmarked-flush-undoes-saved-write`.
`TestTwoHostsShareFiles` forbade all I/O through the MDS as a sign of the hang. It now forbids the refusal of a flush that has chosen its mirror count.
The script passed 3 of 3 runs, on 6.12 and 6.1. A truncate by another host took about 80 s in that test, and so did the longest call of 5 of 6 checker runs.
