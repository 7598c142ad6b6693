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
| 4 | Loss | A single MDS member whose disk is rolled back by about a second or less is not detected, and its latest saved changes vanish without an error. One member is a supported setup. ([operations](../docs/backup.md#restore-the-metadata)) | Narrowed to about 10 ms; see [metadata-rollback.md](metadata-rollback.md). |
| 5 | Wrong result | `O_APPEND` from several Linux NFS hosts overwrites records without an error. ([Linux client](../docs/linux-client.md)) | No server can fix it: a WRITE carries an offset that Linux has chosen, and no append flag. `docs/linux-client.md` states it. |
| 6 | Wrong result | If the only complete mirror is lost during a repair, unsaved bytes of a revoked writer can enter the file. | Fixed: the repair waits for the operator; see [revoked-writes.md](revoked-writes.md). |
| 7 | Wrong result | With the kernel's default options, a Linux host sees another host's new name or size up to 60 s late. The documented mount options fix names, but `actimeo=1` is optional. | The server cannot invalidate that cache without delegations. Both documented mount lines now have `actimeo=1`. |
| 8 | Wrong result | A restore takes a changed file's size from its objects, so a trailing hole is lost, and the file is reported only as `updated`. | Fixed for a hole that the backup knows: it stays, or the report marks the file as shorter. |
| 9 | Wrong result | On Linux 6.1, an `O_DIRECT` write returns 0 after a DS error. | No server can fix it: the kernel drops the count. The call claims no byte, so nothing unsaved is reported as saved. `docs/linux-client.md` states it. |
| 10 | Leak | A local cluster gives every user of its host full access, and the root of a new cluster has mode 1777. | Fixed for the cluster, which admits only its owner and root, and whose logs have mode 0600. Mode 1777 stays: IDs are now real and the sticky bit protects each entry, while under root squash nobody could create anything in a root with mode 755. |
| 11 | Denial | Any admitted client, even a read-only one, can take over another client's name, which releases that client's locks. | Fixed. Another address gets NFS4ERR_DELAY until the holder's lease ends, and NFS4ERR_CLID_INUSE once the holder renews it. |
| 12 | Wrong result | A writer that commits only at `close` can exceed a byte quota by a whole file. ([quotas](../docs/quotas.md#limits)) | Bounded. The MDS polls the mirrors of Linux writers, so the excess is what is in flight ([quotas](directory-quotas.md)). |
| 13 | Loss | `mirrorfs cp` drops owners, xattrs and hard links, as `cp` does without `-a`. | Fixed. `cp -a` keeps them, and fails on an ACL. |

`orphans extract` only warned of an offline data server, so a following `orphans delete --all` could remove objects that
were never extracted. It now fails.

The `/etc/fstab` example in `docs/deployment.md` has `lookupcache=positive`, because without it a host that polls for
a name gets a stale `ENOENT`.

## Formats

| Finding | Outcome |
|---|---|
| No format has a migration. | **Open.** No release exists. Each reader accepts one version, so the first change after a release must add a reader for the old one, or `test/compatibility` fails. |
| The MDS's record versions were checked only when a record was read, so an older program could start on newer data and fail later. Index keys, pending repairs and the applied position had no version. | All versions are in `mds/formatversion`, and cover keys and indexes too. Their sum is in each log frame, backup, snapshot and member greeting. A test compares every file before and after a refused open. |
| The DS verified the superblock's checksum before its version. | The version comes first. A damaged version field is still reported as corruption, because the stored checksum then matches the supported version. |
| The fixture had no Pebble table of the MDS and no backup. | It has both, and the test also restores the backup. It grew from 54 to 95 kB. **Open:** it has one member, and no extra or partial mirror. |

The store's version is a sum because a separate number can be forgotten when a part changes. A version record in
Pebble was rejected: reading it needs Pebble opened and the log replayed, which both write. A version file was
rejected: it would not travel with backups, snapshots or replicated entries. The cost is that the header of a log
frame can never change, and that members cannot be upgraded one at a time across a format change.

The fixture gets its table without a test switch in the server: it rewrites an xattr of zeros until a checkpoint has
retired the log segments that hold the first files.

## Structure

| Finding | Outcome |
|---|---|
| Atomic file replacement was written four times, and `init` did not sync the configuration. | All five use `durabledir`. `google/renameio` v2.0.2 was read and rejected: it does not sync the directory, cannot refuse an existing file, and cannot run on the in-memory file system of the DS's crash tests. |
| `bench` and `checker` each have a load, a history check and a fault injector. | **Kept.** The checker is an independent test of the promises, and shared code would share mistakes. It now imports nothing from `bench`. `bench/fault` is renamed `bench/crash`. |
| Two histograms exist. | **Kept**, because they have different jobs. `latency` is on the request path: 21 fixed buckets, sharded atomic counters, part of the control protocol. `histogram` is for reports: 1.6% precision, up to 4,096 buckets, one goroutine. The second moved out of `bench`. |
| `recovery` imported `control`, an RPC and TLS client. | The fence and copy types are in `object`. |
| `session`, `openstate` and `nfsserver` imported `recovery`. | The client key and the grace period are in `clientstate`. |
| `localcluster` imported `fusefs`, and the benchmark's faults imported `mds`. | `mountpoint` has the unmount. `clientstate` has the default periods, which `mds` and `session` had each defined. |
| `docs/compatibility.md` and `test/compatibility` had different subjects. | The page is `docs/conformance.md`. |
| The NFSv3 and NFSv4 status types repeat about 20 lines, and `control.ProbeReply` repeats `objectstore.Statistics`. | **Kept**, so that each wire format can change alone. |
| Four commands repeated the opening and closing of a local cluster. | They use `runWithCluster`. |
| `mv` and `move-mirror` look alike to the duplicate finder, and `control/server.go` dispatches with similar cases. | **Kept.** The first two share only the shape of a cobra declaration. The cases already share `serveCall`, and differ in their types. |

Of 35 re-saved variants of a configuration file and a key file (line endings, encodings, stray characters), 28 gave
the same result, 2 lacked a setting and got its default, and 5 were refused. None was misread. The TOML parser names
the line of a no-break space, but only the first byte of the character.
