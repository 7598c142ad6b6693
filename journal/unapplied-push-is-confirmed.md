# A push counted as applied although it was not

**Found by** the independent tests of the FUSE mount, of the recorded requests and of stress, and by the code review. Another host's `fsync` returned while transfers and mappings had the old bytes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a pause and an MDS restart, an `O_RDWR` mapping stayed old for good. | The failed push existed only in the MDS's memory, and such a file had no slot in the guard. | Each readable file is revoked at the end of the lease, and revalidated afterwards. A renewal revokes the files that a stopped guard has missed. | `client/restart-leaves-mapping-stale` |
| No child could open the file, after an `umount` beside a bind mount, or for its mode. | The error was logged, and the push confirmed. | The digests replace the child, and any other error drops the pages. Children also find another mount of the device. | `client/detached-mount-loses-saved-write`, `client/unprivileged-mount-loses-saved-write` |
| The drop of a large mapping took over 5 s, or the inode's lock was held for that long. | The timeout confirmed the push, whether its revocation had ended or not. | Only a complete revocation replaces a push, and no rearm interrupts it. Otherwise the writer waits. | `TestSaveWaitsForPushThatHasTimedOut` |
| A host in its own truncate missed a save. | It confirmed every push, in case its truncate was waiting for the writer. | The MDS knows whether that is so, and otherwise asks for a strict confirmation. | `client/truncating-host-misses-saved-write` |
| With a writer that had the file open for reading too, 566 of 1,790 loads after an `ftruncate` were old. | That truncate did wait for the writer's `fsync`. | An FSYNC lends its lock to the gate, and lowers the size before its reply. | `client/mapping-is-stale-after-own-truncate` |
| An evicted mount missed saves for 1 s. | Its opens were gone, so no writer waited for it. | The MDS keeps its files until its push lease ends. | `client/eviction-leaves-transfers-stale` |
| A host in `fallocate` read truncated bytes. | It confirmed every resize. | It stays pending for a truncate, whose host confirms the allocation at once. | `client/allocating-host-reads-truncated-bytes` |
| A mount served old pages after SIGTERM. | Its shutdown closed the files, but kept the lease. | The guard revokes all files first. | `client/terminating-mount-serves-old-pages` |

The large mapping was checked with 160 mappings of 2 GiB (`overwrite-leaves-large-mapping-stale`), which is too much memory for CI. Its script of that name blocks the drop by a read, and stops the guard.

**A wrong guess.** The timeout first revoked a file beside a writer too. That raised the size during a stalled append, and the readers then waited for its lock.

**What remains.** A truncate that waits for the writer's direct synchronous write still confirms at once, as do two resizes that wait for each other. So does a push whose
GETATTR has waited for 5 s, because a Linux host can be waiting for it in turn.

**Cost.** A writer waits as long as another host holds the inode's lock that its push needs. The protocol has a new kind of push, which older mounts take for an ordinary confirmation.
The speed was not measured.
