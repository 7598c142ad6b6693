# Relayed Linux hosts

## Problem

A Linux mount without `sync` was less safe on mirrorfs than on Linux's own server (knfsd), because of its pNFS code. One run each, at ca1c134a:

| Case | mirrorfs | knfsd |
|---|---|---|
| A server fault during `close` | `close` succeeded with 2 of 32 MiB saved | A pause: 0 of 3 files incomplete. A crash: 3 of 3 |
| The late write-back of that flush | It undid another host's saved write | A pause: 0 of 3. A crash: 2 of 3 |
| An exit during a reclaim | 20 of 40 files empty | 0 of 40 |
| A quota after a fault | 20 MiB stored in 4 MiB | Within the quota |

Under a layout, a failed or recalled flush makes its pages dirty again and returns success, and an exiting process does not wait for a
layout. A WRITE to the MDS has neither fault. Marks could only delay other hosts until the write-back, for 80 s.

## Options

| Option | Result |
|---|---|
| Require `sync`, and remove the marks | A mount without `sync` then lost a write silently, and no server sees mount options. |
| Read layouts only | 8 of 9 scripts passed. The exit during a reclaim failed for 40 of 40 files. |
| Offer pNFS and refuse each LAYOUTGET | The flush still starts with a LAYOUTGET, as in the previous row. This remains only for mounts that are older than their rule. |
| Infer `sync` from stable WRITEs | Not built. `O_SYNC` descriptors and small flushes send them too, and pNFS is enabled at mount time, before any WRITE. |
| Layouts with one mirror that forwards (indirect layouts) | Not built. The loss of that server still interrupts the flush, and the exit still needs a layout. |
| **Report no layout type at mount time, unless the export rule has `linux-sync`** | Chosen. |

The MDS saves each relayed WRITE on all mirrors before its reply, and never changes the write verifier. So a crash of the MDS discards
nothing, whereas that of knfsd does.

## Three data paths

The rule does not tell what a host does, because a mount keeps the choice that it made. `clientstate.DataPath` is therefore stored in the client's
record. A host that uses pNFS without the declaration is *withdrawn*. It is treated like the second writer of a contended file, because
that code already knows how to refuse a layout without the kernel's hang. A withdrawn host is still told the layout type: by the kernel's
source, a remount asks again and would clear the layout driver beneath its layouts. That was not tried.

Refusing layouts was not enough: each flush still entered `pnfs_update_layout`, so each [size refresh](linux-size-refresh.md) marked the host's other files,
and a reader waited for as long as they recurred. Recalling its layouts once would not change that. Its new opens now get an unlimited `mdsthreshold`, which Linux
checks first, and for which mounts of ca1c134a already ask. A reclaim does not tell whether a descriptor has one.

## Memory

The MDS had only a limit for each connection. The connections of relayed hosts now join an `rpc.MemoryPool`, as those of a data server do.
No other connection joins it, so the recalls and commits of other clients cannot wait behind file data. 32 imitated hosts with 48 requests of
1 MiB each, on an overloaded machine (`TestRelayHasBoundedMemoryAndStarvesNoClient`):

| Design | Peak memory of the MDS, writes | Reads |
|---|---|---|
| No pool (1 run) | 2,155 MiB | 3,208 MiB |
| Pool; a READ reserves its length, and allocates its buffers (1 run) | 259 MiB | 1,307 MiB |
| The same with twice the length (3 runs) | 262 to 269 MiB | 1,102 to 1,351 MiB |
| **Pool; a READ uses the pooled payload, without a copy** (3 runs) | 260 to 265 MiB | 293 to 308 MiB |

The guess that the second buffer explained the excess was wrong: it was garbage. In the last row, another client's slowest saved file took
0.10 to 0.11 s beside the writes, and 0.39 to 0.85 s beside the reads.

## What the tests in both modes found

- Every WRITE through the MDS incremented the change attribute twice, to reveal other hosts' writes. A sole writer thus lost its cache at each
  write. The MDS now counts a relayed host's own WRITEs. After a flush of seven concurrent WRITEs, 6.1 kept its cache in 3 of 3 runs and 6.12
  in 1 of 3. The probable cause is the order in which it applies the replies.
- The holes of a stopped host's flush blocked truncates and grants for 80 s. For relayed hosts, that wait is now the one of a COMMIT: until no
  WRITE has come for 2 s. knfsd shows such holes at once.
- A stream starved every other writer of its file. Its 48 waiting WRITEs raced for the grant, so the tail always had a hole, and a layout
  waits for a tail without one: 2 of 2 runs got none in 10 attempts and over 35 s. No test on a guest showed this, because an emulated host
  is slower than the server. WRITEs now take turns, and none may leave a new hole while a grant or a truncate waits.
  The same test, with three grants, then took about 1.5 s. Ignoring the new holes would have been simpler, but shows zeros to readers.
- At a load of 200 on 32 cores, `linux/follower-of-large-copy-gets-zeros` once read 44.5 MiB of zeros from a relayed stream of 3 MB/s. A WRITE that had
  queued for 3 s was told to retry, and its repetition can outlast the wait of a COMMIT for that hole. A WRITE now stays held while its queue moves, and a delayed
  one is expected while its host keeps writing. With throttled data servers, 320 MiB took 1,532 WRITEs before and 323 afterwards. **The zeros
  did not recur in 2 throttled runs of the old code**, so that cause is unconfirmed. Linux may also have sent a later range first, which is a limit of that client.
  It is not one of the [causes beside a truncate](read-beyond-truncate-gives-zeros.md#three-more-causes): that reader is a FUSE mount, and the file only grows while it is open.
  A later trace showed [one cause](overtaken-relayed-write.md).

## Not done

Each relayed WRITE takes its own write intent, so one file gets one WRITE at a time. Concurrent WRITEs could share an intent.
