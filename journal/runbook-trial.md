# Trial of the runbook

An independent trial followed `docs/operations.md`, `docs/monitoring.md` and `docs/security.md`
with the real commands. The clusters were local, on tmpfs, on a machine with a load average near 80. The load was
`bench nightly --clients 20 --open-files 100 --rate 200 --live-data 40MiB`, beside at least 60 idle files of 2 MiB.
`wait` and `verify /` ended each series. Each ran once, so the stalls are observations and no benchmark.

| Series | Application errors, wrong bytes | Longest stall |
|---|---|---|
| A data server returns; is declared dead and removed; has an empty disk; has an old disk. Add, rebalance, drain, remove, `set-mirrors --recursive`, backup. | 0, 0 | 403 ms |
| Rolling restart of 4 data servers and 3 members; each member replaced at its address | 0, 0 | 112 ms |
| A full disk of 200 MiB blocks repairs until files are deleted. `evict` of a killed mount in grace releases a waiting append at once. | 0, 0 | 134 ms |
| Drain of a disk with 10 IOPS, first attempt: **not finished after 90 s** | 0, 0 | **91 s** |
| The same after the fix below: finished in 25 s | 0, 0 | 12.6 s |
| Key rotation, restart of each server, a member at a new address | None in the load; see below | 249 ms |
| Key rotation and restarts under 20 FUSE writers, read back through a second mount | 0, 0 | 162 ms |
| Drain, rebalance, `cp` and `status --watch` in tmux, with a leader restart. The progress bars redraw in one line. | 0, 0 | 169 ms |
| keepalived in network namespaces; SIGKILL of the follower that holds the address | 0, 0 | 4.1 s |

A backup taken under load was restored after that load had ended, since the procedure unmounts the clients. It
reported 209 files unchanged, 78 updated and 62 lost; the load deletes files continuously. `orphans extract` returned a
file created after the backup. `verify /` passed once the lost files were removed, and so did a new load.

Not run: `systemctl` and `scp` (`node` commands and SIGHUP stood in), and the Linux client on the floating address.

## Faults found

**A drain read from the disk that it was emptying.** The source choice kept the designated source, so about half of the
copies read from the slow disk. They timed out, were retried, and kept the disk saturated; 40 files made no progress
until the server was stopped. Now an identical mirror replaces a slow or draining source. A further rule in
`compareSources` would have been shorter, but could choose between mirrors that differ, which is a safety decision.
Fences still go to the slow disk, and it stays the source if the mirrors differ.

**The remaining 12.6 s were the event log.** A data server logged each fence of a call with a write of its own, and the
test disk counts every write as an operation. With 100 open and 60 idle files on 4 servers, writers waited 27.5 and
28.0 s for one fence call. With one write for each call, no write took a second in two runs, and the drain took 2 s
instead of 28 s. The first guess, copies that read from the slow disk, was wrong.

**The backlog in bytes omitted open files**, whose record has no verified length. It now uses the inode's size.

**A removed server's deletion records stayed forever.** `remove-server` discards them. Discarding alone would leak the
objects of a server that returns, so the removal also requests the orphan collection that follows a rollback. The
records of any other dead store without mirrors are discarded in the same way after an hour.

**The keepalived example could not be checked.** `vrrp_track_process` gets no process events in a network namespace,
and every instance stayed in FAULT. The example now polls `/readyz`, which also covers a member that hangs.
keepalived 2.2.7 runs it, but its `--config-test` ends by SIGTERM on this file, with no message; the cause is unknown.

**An operator command does not follow a key rotation.** The benchmark's final check is one, and all its 144 file
checks were refused, correctly, for the retired key. `verify /` with the new key passed. The rotation was repeated
under FUSE writers to check the bytes, and the procedure now says to restart such commands.

## Installation

At commit 4f6526f, in a fresh clone, the README's commands worked as written, apart from `go test ./...`, which was not
run. The binary of the unpacked Debian package, and one from `go install ...@latest` through a local git URL, each
passed `bench nightly` as the user `nobody`.

A second trial ran `apt-get` install, upgrade, remove and purge in a chroot on an overlay, in private mount, network and
PID namespaces. The configuration, the key, a data file and the user stayed. No systemd ran, so stopping a running
service is untested. The purge left a dangling link to an enabled unit; with an empty `/run/systemd/system` and no bus,
the removal failed in `prerm`. `prerm` now stops and disables in separate commands, and both cases pass.

## Blocked repairs and a partial restore

The second trial used the same load beside 20 or 24 idle files of 2 MiB, with three clusters on 4 cores. Each series ran
once. Each ended with `wait` and `verify /` passing.

| Series | Observation | Load: errors, wrong bytes, longest stall |
|---|---|---|
| Both servers of a file killed and declared dead | 3 blocked rows. One server returned after 12 s; the repairs finished within a second and a waiting `cat` got the right bytes. | 0, 0, 11.2 s |
| The same, and neither returns | 51 files at risk. After `rm` of the blocked files, one row stayed; see below. | No load |
| 32 bytes of 2 files inverted in both mirrors' segments | `cat` failed with EIO and no bytes; 2 blocked rows. `cp` over one file and `rm` of the other cleared them. | 0, 0, 37 ms |
| Restore with `--data-server` for a server added after the backup, and `--skip-server` for 2 of 5 | Refused without `--skip-server`, naming both. Then 36 unchanged, 66 updated, 46 unavailable, 6 lost. Files whose only reachable mirror was on the new server were intact. | During the backup 0, 0, 41 ms; after the restore 0, 0, 15 ms |

**An `unavailable` file waits for one particular server.** The runbook said "one of its servers". Four idle files had
both mirrors on the two skipped servers. One server returned: one file was repaired and three stayed blocked, although
that server held their right bytes as orphans. `orphans extract` and `cp` recovered all three. The record lists one
mirror because a restore lists only objects known to be identical ([restore.md](restore.md)). Since fixed: it lists
every such mirror as a candidate.

**An interrupted `cat` of a blocked file left its client on the MDS.** The `cat` got SIGTERM while it waited
in the open. After a later `rm`, the file's row stayed, without a path, and `wait` and `remove-server` failed until the
lease expired, 90 s after the interruption. The OPEN had succeeded, and its compound still waited for a layout, so
DESTROY_CLIENTID was refused. The client now registers again with a new verifier, which releases all its state.

A file damaged on every mirror counted as 0 `Files at risk`; a damaged mirror no longer counts as a copy. Not changed:
its repeated repair attempts fill the history in `explain`, and `remove-server` advises a drain even for a dead server.
