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

## Second review: the changes since 035220a

The changes add about 54,000 lines, so this review did not read them all. It used the import graph, `deadcode`, a
duplicate finder, and searches for repeated function names, vocabulary, diary comments and timing constants. It read
the Linux part of `mds/layout`, the forwarders, the client's locks, `kernelcache`, the DS's NFS service and the largest
command files. The parser of the configuration file has not changed, so its variants were not tried again.

The repair order is still one function in `recovery/order.go`, 48 lines. No file outside the tests has 400 lines. The
search found no diary comment. Nearly all of the duplicate finder's largest pairs are imports, XDR field lists and tables.
It showed none of the three real duplicates below, which are short or use different representations.

### Changed

| Finding | Action |
|---|---|
| `platform/setup` imported `auth`, which imports `platform`. | It is `admin/setup`. `test/imports` keeps the order of the directories, and failed on a planted import. |
| The client and the MDS each split and merged lock ranges, one half-open and one inclusive. Only the MDS's had a model test. | Both use `protocol/rangelock`. A temporary test compared it with the client's old code on 2 million random operations, near the highest offset too. The sets were equal. An owner's disjoint ranges are now reclaimed in the order of their offsets. |
| The DS, the checker and the benchmark each recognized a route query. | `route.StartsWithQuery`. |
| A sleep that a context ends was written about 25 times. | `contexttime.Sleep` replaces 17. |
| `layout.Manager` also stored the interrupted flushes, and two of its files mixed marks, waits and recalls. | `mds/linux/flushrecords` has the records, their invariant and a test of the removal of stale ones. `linux_marks.go`, `linux_barrier.go`, `linux_grant.go` and `linux_recall.go` have one job each. |
| The record of an interrupted flush had no version, so it could never gain a field. | It has one. No release wrote it. This was found by a mistake: the move first read it with `records.ScanValues`, and the restart test failed. |
| `status.go`, `server.go` and `bench.go` held several commands each. | `wait`, `explain`, `mds`, `ds`, `bench nightly` and `bench merge` have their own files. |
| The budget of unsaved writes was in `client`. | `writeback.Budget`. |
| Only their own codec test used the NFSv3 GETATTR and FSINFO messages. | Deleted. |
| "Cut" meant a truncate and a partition, and "settled" meant four things. | About 35 identifiers and test names are renamed, and the comments with them. |
| The types `entry` and `node` of `kernelcache` had no comment. | They state their invariants. |

### Left

| Finding | Reason, or the next step |
|---|---|
| `client` has 6,800 lines and is not thin. It holds the metadata cache and the driver of each file's layouts and writes. | Both were being changed, and are on the hot path. The cache uses the public types `Handle` and `Attributes`. Move those to `clientcore` behind aliases, then `cache*.go`, then `fileState`. |
| The rest of the Linux code is in `mds/layout`. | It shares the entry lock, the waits and the recalls with the other grants. A package boundary would export most of the manager. Its decisions are in `flushbarrier`. |
| `removeExpiredCreates` releases a file again in every call for an hour. | The release is idempotent, and a flag would be more state. A comment says so. |
| Named durations in `client`, `cmd` and `internal` grew from 163 to 254, counted by a text search. | Removing one changes behavior, and needs a measurement. The first candidates are polls that a notification could replace: `markPollInterval`, `confirmationPollInterval` and `watchSpareSpace`. |
| `records.Set` adds no version and `records.SetValue` adds one. | The remaining callers of `Set` have a version of their own or no value, but the names hide the difference. |
| `mds/layout` imports `clientcore/mirrorio`. | The MDS is a client of the data servers when it relays I/O. |
| `metastore`, `objectstore`, `proxy`, `fusefs`, the client's transports and the checker keep their own sleeps. | They were being changed. |
| `subtractSaturating`, `sendSignal`, `wrapPathError` and `toPermissionBits` exist twice. | They are a few lines each, and one copy of the last two is in the public package. |
| Quotas "settle" their charges, a partitioned client is "cut off", and the JSON fields `settled` and `episode_counts` remain. | The first two are the terms of accounting and of the promises. The fields are an interface. |
| About 20 added lines have parallel assignments. | Many are in files that were being changed. The one in `order.go` is split. |
