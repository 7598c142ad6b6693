# An unmounted client evicted its successor

Found by the independent test of [the fix of `Close`](close-leaves-client-record.md). A mount with `--client-name` and a round trip of 100 ms wrote a file, and was at once unmounted and mounted again.
A job on the new mount lost its lock and its unsaved writes.

`umount` does not wait for the mount's process. That process was still closing the file, found its session lost, and made a new one, which replaced its successor's state.

During its shutdown, a named client now first sends EXCHANGE_ID with `UPD_CONFIRMED_REC_A`, which changes nothing. `NFS4ERR_NOT_SAME` shows a successor, and ends the shutdown with an error that names it.
The first version only closed the session, so the process waited for its timeout of 30 s. `client/remount-after-write-evicts-successor` failed 3 of 3 runs before.

## A check during the shutdown was not enough

A run of CI then failed `client/closing-mount-evicts-its-successor` with a lost lock, and kept no log. Four ways to evict a successor were left:

- A process that still serves has not begun its shutdown. That follows `umount -l`, and also a plain `umount` while another mount namespace has a copy of the mount. Many scripts that run beside this one make such
  copies, which probably explains the failure.
- The check came before the EXCHANGE_ID of the recovery, and a successor could start between them.
- After an MDS restart, the check did not see the record of a successor that had yet to reconnect.
- `Close` discards the state of abandoned calls under a new verifier, and made no check before that.

A named client that has had a session now makes the check between every EXCHANGE_ID that gives a new client ID and its CREATE_SESSION. That order leaves no race: the check sees an earlier successor, and a later one's
EXCHANGE_ID removes the unconfirmed ID. For a record in grace with another verifier, the MDS answers `NFS4ERR_DELAY`.

A replaced client that is not shutting down logs a warning, and continues under a unique name, as after the end of its lease.
The first version waited until the name was free. The independent test of this fix paused the successor beyond its lease: the predecessor took the name, and the visible mount waited for it without end.
Failing for good was rejected too, because of two mounts that both wait for the cluster, the newer one can connect first.

**Tests.** `client/detached-mount-evicts-its-successor` failed before with the message from CI. `TestRecoveryKeepsTheLockOfASuccessor` and `TestCloseAfterAnAbandonedCallKeepsTheLockOfASuccessor` failed too.
`TestTakeoverFromAnotherAddress` has the answer in grace.

**Cost.** One more round trip when a named client recovers after an MDS restart or the end of its lease. A replaced client appears under another name.
