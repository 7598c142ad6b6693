# Design review

An independent review of the package structure, the on-disk formats and the caveats in `docs/`. It used the import
graph, the package comments, `deadcode -test`, a duplicate finder and searches for vocabulary. It did not read every
file, and the caveats below come from the documents, not from experiments.

## Result

- Every package has a comment. No Go file has more than 400 lines. The client imports no server package, and the MDS
  and the DS do not import each other. The repair order is in `recovery/order.go`, 47 lines.
- `deadcode` found one function, a test helper, which is removed.
- Of the 60 largest of 317 duplicate pairs, nearly all are import lists, XDR field lists and tables. The rest are below.

## Caveats that hide a wrong result, data loss or leak under default settings

The most serious is first. Each caveat is stated as it was found.

| | Kind | Caveat | Outcome or possible fix |
|---|---|---|---|
| 1 | Leak, loss | Any unprivileged user of an exported host can state another user's ID, and so read or delete that user's files. `privileged-port` is off by default, and excludes the Go and FUSE clients and the recommended `noresvport`. ([security](../docs/security.md)) | Fixed. A connection needs a privileged port, or a local socket of root or the MDS's user, unless the rule has `insecure` ([access control](access-control.md#who-may-state-a-user-id)). |
| 2 | Leak | MDS filehandles are file numbers, so a directory with mode 0700 does not hide a file with mode 0644. | Fixed. The handle has a MAC under a key in the superblock. |
| 3 | Leak, loss | Data and DS filehandles cross the network in clear text. A filehandle authorizes whoever presents it, and a read handle outlives a `chmod` by up to two hours, or longer across an MDS restart. | Open. It needs RPC-with-TLS, which Linux 6.1 lacks and 6.12 does not use for data servers. `docs/security.md` states it. |
| 4 | Loss | A single MDS member whose disk is rolled back by about a second or less is not detected, and its latest saved changes vanish without an error. One member is a supported setup. ([operations](../docs/operations.md#restore-the-metadata)) | Recommend three members. Detection needs the log position on a DS before each reply. |
| 5 | Wrong result | `O_APPEND` from several Linux NFS hosts overwrites records without an error. ([Linux client](../docs/linux-client.md)) | No server can fix it: a WRITE carries an offset that Linux has chosen, and no append flag. `docs/linux-client.md` states it. |
| 6 | Wrong result | If the only complete mirror is lost during a repair, unsaved bytes of a revoked writer can enter the file. Only [the journal](repair-state-machine.md#known-weakness-of-the-composite-source) says so; `docs/guarantees.md` does not. | Digests for each block at the first pause |
| 7 | Wrong result | With the kernel's default options, a Linux host sees another host's new name or size up to 60 s late. The documented mount options fix names, but `actimeo=1` is optional. | The server cannot invalidate that cache without delegations. Both documented mount lines now have `actimeo=1`. |
| 8 | Wrong result | A restore takes a changed file's size from its objects, so a trailing hole is lost, and the file is reported only as `updated`. | Say in the report that the size is a lower bound. |
| 9 | Wrong result | On Linux 6.1, an `O_DIRECT` write returns 0 after a DS error. | No server can fix it: the kernel drops the count. The call claims no byte, so nothing unsaved is reported as saved. `docs/linux-client.md` states it. |
| 10 | Leak | A local cluster gives every user of its host full access, and the root of a new cluster has mode 1777. | Fixed for the cluster, which admits only its owner and root, and whose logs have mode 0600. Mode 1777 stays: IDs are now real and the sticky bit protects each entry, while under root squash nobody could create anything in a root with mode 755. |
| 11 | Denial | Any admitted client, even a read-only one, can take over another client's name, which releases that client's locks. | Fixed. Another address gets NFS4ERR_DELAY until the holder's lease ends, and NFS4ERR_CLID_INUSE once the holder renews it. |
| 12 | Wrong result | A writer that commits only at `close` can exceed a byte quota by a whole file. ([quotas](../docs/quotas.md#limits)) | Bounded. The MDS polls the mirrors of Linux writers, so the excess is what is in flight ([quotas](directory-quotas.md#enforcement)). |
| 13 | Loss | `mirrorfs cp` drops owners, xattrs and hard links, as `cp` does without `-a`. | Fixed. `cp -a` keeps them, and fails on an ACL. |

`orphans extract` only warned of an offline data server, so a following `orphans delete --all` could remove objects that
were never extracted. It now fails.

The `/etc/fstab` example in `docs/deployment.md` has `lookupcache=positive`, because without it a host that polls for
a name gets a stale `ENOENT`.

## Open items: formats

1. **No format has a migration.** Each reader accepts exactly one version, so the first change must add a reader for
   the old version, or `test/compatibility` fails.
2. **The records of `records/keyed.go` share one version, which is checked when a record is read.** The cluster record
   is among them, so a newer program must rewrite that one first; otherwise an older program starts and fails later.
3. **The MDS's index keys, the value of a pending repair and the applied position have no version of their own.**
4. **The DS superblock's checksum is verified before its version.** A newer version with another checksum would be
   reported as corruption.
5. **The fixture's MDS state is all in the Raft log,** because it is too small for a checkpoint. It has no Pebble table
   of the MDS, no backup, no extra or partial mirror, and one member.

## Open items: structure

1. **An atomic file replacement is written four times:** `cmd/mirrorfs/backup.go`, `clusterkey/file.go`,
   `localcluster/description.go` and `objectstore/superblock.go`. `durabledir` could hold it. `setup` writes the
   configuration file without a sync.
2. **Two fault injectors, two load generators and two history checks** exist, in `bench/{fault,workload,history}` and
   `checker/{faults,load,model}`. The names `fault` and `faults` differ by one letter.
3. **Two histograms** exist, `latency` and `bench/histogram`. `checker` imports the second from under `bench`.
4. **`recovery` has no I/O but imports `control`,** an RPC and TLS client, for its message types. Those types belong in
   a package without a transport.
5. **`session`, `openstate` and `nfsserver` import `recovery`,** so the NFS state depends on the package of the repair
   rules. They use only `ClientKey` and `Grace`, which could be a package of their own.
6. **`localcluster` imports `fusefs`** for one unmount function, and **`bench/fault` imports `mds`** for two defaults.
7. **`nfs3/status.go` and `nfs4/status.go`** repeat about 20 lines of error handling, and `control.ProbeReply` repeats the
   fields and comments of `objectstore.Statistics`. Both keep wire formats independent, and can stay.
8. **`docs/compatibility.md` is about protocol suites, and `test/compatibility` about disks.** One should be renamed.
