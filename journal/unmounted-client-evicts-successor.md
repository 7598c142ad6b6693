# An unmounted client evicted its successor

Found by the independent test of [the fix of `Close`](close-leaves-client-record.md). A mount with `--client-name` and a round trip of 100 ms wrote a file, and was at once unmounted and mounted again.
A job on the new mount lost its lock and its unsaved writes.

`umount` does not wait for the mount's process. That process was still closing the file, found its session lost, and made a new one, which replaced its successor's state.

During its shutdown, a named client now first sends EXCHANGE_ID with `UPD_CONFIRMED_REC_A`, which changes nothing. `NFS4ERR_NOT_SAME` shows a successor, and ends the shutdown with an error that names it.
The first version only closed the session, so the process waited for its timeout of 30 s. `client/remount-after-write-evicts-successor` failed 3 of 3 runs before.

The cost is one round trip in such a recovery. A successor can still be evicted by a recovery that has another cause, such as an MDS restart, and that has already passed this check. That is known only from the code.
