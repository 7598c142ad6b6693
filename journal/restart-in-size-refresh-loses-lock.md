# A restart during a size refresh cost a Linux host its locks

- **Found by** the independent test of the Linux client.
- **Symptom:** the MDS restarted during a [size refresh](linux-size-refresh.md). Another host then took a lock that the first one held on that file, and the holder's writes gave `EIO`.
- **Cause:** `NFS4ERR_BAD_STATEID` marks the open for a recovery without grace, and `nfs4_state_mark_reclaim_reboot` skips a marked open. Beginning the recovery clears the mark, but each refused LOCK sets it twice, at any time.

## Options

| Option | Result |
|---|---|
| No refresh while the host holds a lock on the file | Not built. A second lock or a read would use the old size again. |
| Refuse only one LOCK in each refresh | Not built. One thread also lost its lock, through its second mark. |
| Let lock stateids survive a restart, so that the host's TEST_STATEID succeeds | Not built. A mark after the start of the reclaim has already discarded the stateid. |
| **Make the host repeat its reclaim** | Chosen. |

The report had assumed that the reclaim cannot be forced. But the recovery of the skipped open follows RECLAIM_COMPLETE before any other request, and has cleared the mark when it sends its first one.
`NFS4ERR_STALE_CLIENTID` for that request starts a new reclaim, which includes the open.

A file's record names the open-owners that have locks. If one of them is missing at RECLAIM_COMPLETE, the record stays, and other hosts' conflicting locks wait. The host's next ordinary request ends that.
Comparing the locks instead of the owners would also keep every lock that was released during the outage, until an idle host renews its lease.

## Cost and limits

- Such a host reclaims twice. Each record grows by 8 bytes for each open with locks, within the same new version 3.
- If a host has closed a locked file without the MDS's knowledge, others wait for that lock until its next request.
- The restart that upgrades from 4edff959 has no owners in its records, so it keeps the bug.
- By the source, a skipped open without a lock is restored as after a lease expiry, and fails if its file is unlinked and grace has ended.

## Tests

`linux/restart-in-size-refresh-loses-lock` failed in round 2 on 4edff959. It passed its 60 rounds relayed and direct on 6.12, and relayed on 6.1. `openstate/skipped_reclaim_test.go` has the phases.
