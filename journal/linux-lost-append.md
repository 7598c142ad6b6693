# Linux lost synced appends

- **Found by** the independent test of the Linux client, in four scripts with one broken invariant: a reply omitted a write that Linux had
  synced. Two appenders on one host lost 7 of 1,375, 10 of 1,832 and 13 of 2,700 records without a fault. The other triggers were
  an MDS outage, a second mount, and a READ through the MDS.

## The trace

All 10 losses of one traced run were an `nfs_size_update` to a smaller size. The three that were read had this order:

1. Process A closes the file, which starts a LAYOUTRETURN with seqid 1. The LAYOUTGET of process B's flush overtakes it, and gets seqid 2.
2. The return gets `NFS4ERR_OLD_STATEID`. Linux has not read B's reply yet, so it increments the seqid and repeats the return. The MDS ends the layout.
3. B writes under that layout. Its LAYOUTCOMMIT gets `NFS4ERR_BADLAYOUT`, which Linux ignores.
4. The next GETATTR has the recorded size, because the intent is over and the verification starts only after 200 ms.

A second run with `nfs4_xdr_status` confirmed steps 2 and 3: 67 returns with `OLD_STATEID`, and 26 commits with `BADLAYOUT`. The report's guess, that Linux
omits the commit, holds only for the MDS outage. With two mounts, the return of one ended the layout of both.

## Fix

- A layout outlives a return that a grant has overtaken, and any return if two mounts may have it (`linux_return.go`). A LAYOUTGET
  inside an OPEN is refused while the host has a layout, because the MDS cannot know whether Linux keeps that grant.
- `RefreshAttributes` asks the mirrors until the size is recovered, not only during the intent. Such files stay in memory. After a restart,
  each GETATTR loads the file's record until the queue of pending files has been read once.
- The verification increments the change attribute if no commit or refresh can have covered the last write.
- A READ through the MDS that reaches the recorded end refreshes the size first.
- The GETATTR before a CLOSE omits the size and the change attribute of such a file.

Waiting for the verification instead of a query was not built; its finder had measured it as seven times slower. A count of the mounts that hold
a layout was dropped, because a mount can forget a layout without a return.

**Cost.** A GETATTR within about 450 ms after a Linux writer's close takes one call to each mirror. It was not timed.

## Tests

`test/scenarios/linuxsize_test.go` has a case for each rule. The scripts are `linux/concurrent-appends-on-one-host-are-lost`,
`single-appender-loses-record`, `mds-outage-loses-synced-tail`, `second-mount-loses-synced-write` and `read-through-mds-misses-own-write`.
Each of the first four passed 3 of 3 runs, on 6.12 and 6.1, and the last one its only run.

At 4144fab, `single-appender-loses-record` passed 20 of 20 runs, 10 on each kernel. At ae3ff52, all 44 Linux scripts ran once with 6.1 as the default kernel.
The 11 that failed were all marked as known failures.
