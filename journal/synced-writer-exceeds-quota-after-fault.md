# After a fault, a Linux host's later writes exceed the quota (open)

- **Found by** the independent test of the quota reservations of Linux hosts. It saved 20 MiB in a quota of 4 MiB.
- **Cause:** a marked file may grow by 1 GiB past its limit, because the `close` of its interrupted flush may have succeeded. The MDS cannot tell the rest of that flush from later writes,
  so the exemption lasts as long as the mark. Ending it earlier could discard data without an error.
- **Test:** `linux/synced-writer-exceeds-quota-after-fault` is marked as a known failure.

## Failed attempt

A build ended the exemption at the first layout commit after a finished flush. The script passed its one run. But that flush can be a synced header, with the pages of a
successful `close` still dirty. `linux/quota-keeps-interrupted-close` then lost all but 4,096 of 2,097,152 bytes in 1 of 2 runs, so the change was not kept.

The [unsaved ranges](partial-write-back-ends-mark.md) cannot bound the exemption either, because in that script no server has received the pages.

## Without a fault

At a load average above 100, `linux/concurrent-writers-exceed-quota` saved 102 MB in its quota of 40 MB, despite [its own fix](concurrent-linux-writers-exceed-quota.md).
That was 1 of 8 runs with the second [fix for followers](follower-in-quota-gets-zeros.md), and none of 4 without it, but earlier versions had reached the same size.
Two streams got no error, so we infer that they had marks and this exemption. The runs that logged their marks all passed. The script is an intermittent failure.
