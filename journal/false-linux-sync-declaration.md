# A host with `linux-sync` but without `sync` lost whole files

- **Found by** the review of the fourth release, which ran three scripts in their earlier forms. In `linux/exit-under-false-declaration-skips-flush`, 40 of 40 files were empty.
- **Cause:** the MDS [trusted the declaration](linux-sync-hosts.md#a-false-declaration) for as long as the host stayed mounted.

## Fix

The earlier verdict was that only a late write-back shows the missing option, and that a killed `write` causes one too. That overlooked the periodic write-back without a fault.
A call flushes with `FLUSH_COND_STABLE`, so its single WRITE is stable. The flusher thread's is unstable. A mirror reports each flush that is one unstable WRITE after 10 s without a request,
as of a job's log. Three within 10 minutes withdraw the host's layouts, as if its rule had lost `linux-sync`. That is stored in the client's record, and `status` shows it.

With `sync`, such a flush has three other causes:

| Cause | Why it relays no host |
|---|---|
| A store to a mapping | Files that are open with `O_RDWR` do not count. |
| A process that was killed in a `write` | That needs a recovery or a new layout, after which the file does not count for 80 s. |
| The flusher takes a page between the copy and the flush of a `write` | The window is microseconds. We estimate dozens of such events a day on 1,200 hosts, and so require three on one. That rate was not measured. |

The option `write=eager` also makes every WRITE unstable, so it gets a host relayed. It has no use beside `sync`.

**Cost:** one call from each mirror to the MDS for such a flush. The client's record has a new value of its data path, within the unreleased version 6.

## What has no fix

No request before the first write-back [tells the two hosts apart](linux-sync-hosts.md#a-false-declaration): `write` with `sync` and `close` without it send the same flush. So a host that gets layouts
for its first `O_WRONLY` file can lose that file, and so can one whose jobs close every file within 30 s. These ways to ask a host were rejected without being built:

| Option | Reason |
|---|---|
| Relay each host until it has shown `sync` | `O_SYNC` and `fsync` send the same requests, as the third script does first. A correct host's first files would not be direct. |
| Change the verifier of one flush, and see whether the host repeats it | It causes the interruption that loses data, and `fsync` repeats it too. |
| A write delegation, under which CB_GETATTR shows dirty pages | A process can exit before the first callback, and the recall is a recovery, in which exits skip their flushes. |

A host is also forgotten with its client ID: at a restart of the host, its last unmount, or the end of its lease.

**Tests:** `linux/false-declaration-is-not-recognized` lost 9 of 10 files without the fix, and passed on Linux 6.1 and 6.12 with it. Its second host must stay direct.
The three `linux/*-under-false-declaration-*` scripts use a new mount, and are expected failures.
