# An append replaced another host's record with zeros (open)

- **Found by** the independent test of the Linux client. Two hosts take turns with `echo >>log`. If an idle process on the Linux host has the log open for writing, its next append zeroes the other host's closed record.
  A follower on that host reads zeros there too.
- **Cause:** while a host has a writer, `nfs_update_inode` takes the new size but keeps the cached pages, [as for an overwrite](linux-page-cache.md#what-no-server-can-do). The last page is zero beyond the former size, and `nfs_can_extend_write` sends all of it.
- **Control:** `linux/append-after-open-zeroes-saved-record` fails alike relayed, direct and on Linux's own server. A direct host keeps the record unless it reads the log, or the idle descriptor has `O_RDWR`.
  The latter passed on the fourth release, which did not [relay such descriptors](relayed-mappable-descriptors.md). Why direct writes escape was not traced.

| Option | Result |
|---|---|
| No attributes in the reply to a relayed WRITE | Built. The script still failed, relayed and with `O_RDWR`. The next OPEN's attributes make the page valid again. |
| Never give a host with a writer the change attribute, so that it extends no write | Not built. Each read would send a GETATTR, and a host that has not written yet keeps a valid one. |
| Keep the stored bytes where an extending WRITE has zeros in another host's range | Not built. A program can write those zeros, and would lose them silently. Direct writes do not pass the MDS. |
| Refuse that WRITE, after which Linux discards its pages | Not built, and the best candidate for relayed writes: `EIO` in place of a loss. It needs each host's outdated ranges, as a [guard](killed-linux-writes.md) has. |

A lock on the file itself discards the pages, and avoids it.
