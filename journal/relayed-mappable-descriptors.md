# A direct host's close lost mapped stores

- **Found by** the review of the documented limits. It had no script.
- **Symptom:** with `linux-sync` and `sync`, a process stored through a shared mapping and closed the file while a mirror was paused. `close` succeeded, the host lost power, and none of the 16 MiB was stored.
- **Cause:** `sync` does not cover a mapping, and a flush under a layout [can end with dirty pages](relayed-linux-hosts.md).

## Fix

An OPEN with `O_RDWR`, which a writable mapping needs, gets the unlimited `mdsthreshold` that [had been proposed](linux-size-refresh.md#an-exit-during-the-recovery). That descriptor never enters the layout code.
Its file then needs no mark and no wait after a size refresh or a restart, which also ends the 80 s of `linux/size-refresh-blocks-unrelated-files`.

Linux can [hang](linux-fallback-hang.md) in a flush that moves to the MDS halfway, so all of a host's write descriptors of one file follow the first. A reclaim does not tell that choice, so the open's record has it.
A LAYOUTGET for a flush shows that a threshold was not applied, and ends the assumption.

**Still open:** a descriptor with `O_RDWR` that is opened while the host writes that file under layouts. The marks remain for it.
A prototype gave that descriptor the threshold too. `linux/mapped-close-after-write-only-open-loses-stores` passed its one run, and five runs of 60 or 150 s with concurrent writes, stores and closes had no hang.
It was not kept. By the source, a flush takes the path of its first page, so one that starts at a page of the `O_WRONLY` descriptor still carries the stores under the layout. If a recall meets it, the next page falls back
halfway, which is that hang, and each relayed WRITE causes a recall. A safe version must recall the layout during the OPEN and grant no mirrored one afterwards. The 27 scripts that reach the marks through this case would then need another trigger.

**After a lease expiry.** The independent test of the mounts found that the reopen forgot the choice. A later mapping used layouts and lost 11 of 16 MiB, and the relayed descriptor made other hosts wait for 80 s.
The record of the expired opens now lists the relayed files (`linux/expired-lease-loses-later-mapped-stores`).

**After a delayed open.** The same test found that Linux keeps an open whose GETATTR gets `NFS4ERR_DELAY`, without a threshold. The OPEN now waits in its place, and its GETATTR falls back on that result (`linux/delayed-open-loses-mapped-stores`).
A reply with only the threshold was rejected from the source: Linux then fetches the attributes again, and `nfs_fattr_init` discards it. One without the size would keep a stale cache valid.
The GETATTR can still be delayed if the host's own layout turns stale during that compound, or after a truncating OPEN. That descriptor is then direct, and has the marks.

## Cost

- Reads and writes through `O_RDWR` pass the MDS, as those of HDF5, SQLite, `fio` and Go's `os.Create` do. Their speed was not measured. `O_WRONLY` and `O_RDONLY` stay direct.
- The first such open of a file waits for a commit. The record is part of the new version 3.
- Outside the fault model, such a reader shares the MDS's [delay in noticing a reverted VM](live-snapshot-serves-stale-data.md). With a relayed descriptor, only 11 of 20 reads of `ds/reverted-vm-answers-linux-writer`
  returned the saved content in one run. What the others returned was not examined.

## Tests

`linux/mapped-close-loses-stores` failed on 4edff959, and passes. `linux/mapped-close-after-write-only-open-loses-stores` is the open part.

The tests of marks and layouts used `O_RDWR` to get dirty pages. Run unchanged, most of those scripts passed without reaching that code. Four failed in their setup, which needs a layout or a call that returns during an outage. They now open the file with `O_WRONLY` first, so they keep their triggers and their assertions.
