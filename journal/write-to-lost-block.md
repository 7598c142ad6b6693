# A write into a lost block never ended

**Found by** the independent test of the data server. The last block of a file was damaged on its only remaining mirror. An append hung for 40 s
with 255 error reports, and the mount went on after the process was killed.

**Cause.** A data server refuses a write that would keep a part of a damaged block. The repair stalled and granted the same mirror again.

**Fix.** After the source has refused a client's write with an I/O error under two grants without a commit, and is still damaged after the repair,
the next grant fails with `EIO`. It waits instead while an offline mirror may have the block. One failure is not enough, because the repair may
just have healed the block that the write needs.

A first version kept a flag for the end of the healing, and cleared it while any server was down. Its unit test showed a wait without end once
that server was declared dead. The end is now derived from the round.

**Cost.** The client discards its other unsaved writes of that file, as after any `EIO`.

**Tests.** `ds/append-to-damaged-block-hangs` failed 1 of 1 runs at 573aadc. It passes 1 of 1, with 2 error reports.
`TestRepeatedWriteToLostBlockIsRefused` has the case without processes.
