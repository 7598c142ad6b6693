# An expired lease or a new export rule took the rights of open files

**Found by.** The independent tests of access control, and of the fixes for export changes.

**Symptom.** After its lease had expired or its host's rule had lost a right, a client could not open its files again if the user had lost the permission since the first
open, or if the file had left a confined host's directory. Unsaved writes and unlinked files were lost.

**Cause.** The record of an expired client listed only its files, so each reopen was checked as a new open.

**Fix.** The record also has the user and the access of each open, whether it may have needed root's rights, and what a confined host had opened within its path. A reopen
by the same client and user gets that access, as far as the current rule permits it. `evict` leaves no record, so it still ends those rights.

**Rejected.** Accepting the client's word, as for a reclaim. That would let root keep its descriptors through a new root squash.

**A client that is revoked or expires before its reclaim** had no such record, because plain opens are not durable. Only a change of the file's permissions can take the right, though. Such a change
now makes the opens of users other than the owner durable, and so does a restored open that the permissions would refuse. The next term puts them into that record. `access/squashing-restart-ends-open-file-of-other-user`,
`access/squash-after-restart-ends-open-file-of-root` and `access/missed-grace-ends-open-file-of-other-user` failed before. It costs one record for each such client and file, as an optional field, and each open one more permission check; not measured.

**Remains.** After the restart, the MDS does not know the open when the change arrives (`access/chmod-after-restart-ends-open-file-of-absent-host`, an expected failure). Its state then equals that in
which the user has closed the file, and must be refused. Only a Raft round trip in every open of another user's file could tell them apart.

**Cost.** 24 bytes for each open in that record, as optional fields of the unreleased client format. Not measured.

**Tests.** `access/expired-lease-fails-writer-that-lost-rights`, `access/confined-reader-loses-deleted-file-at-export-change` and `access/root-squash-ends-open-file-of-other-user`.

**A miss, found by the independent test of this fix.** A client tried its root before that record, so after one expiry the open counted as root's, and a later squash ended it. Root is
now the last attempt (`access/earlier-expiry-lets-root-squash-end-open-file`). A reclaim of a file that only root can open still counts as root's unless its open is durable, because the MDS cannot tell who had opened it.

**A regression, found by the same test.** The record outlasts the recovery, so a confined host could close a file and open it anew outside its path for a lease period. Only an OPEN that is marked as a
recovery now gets that access (`access/confined-host-reopens-closed-file-outside`). Dropping the right at the close would miss a file that was closed during the outage.
The attempt as root lacked that mark at first, which failed a file after a missed grace period (`access/missed-grace-fails-moved-file-of-confined-host`).
