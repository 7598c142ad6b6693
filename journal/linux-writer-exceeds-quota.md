# A Linux writer exceeded a byte quota

- **Found by** the design of quotas. One byte at offset 1 TiB was saved in a quota of 4 MiB, and a stream passed the limit between two checks.
- **Cause:** Linux [misdirects writes](whole-file-layouts.md) under a layout of part of a mirrored file, so its layout cannot end at a reserved size.

## Fix

The data servers enforce the size limit, and the data still goes directly to them. A flag in the layout's synthetic user makes a server ask the MDS before it stores a write
beyond the limit that it knows. The MDS uses the Go client's durable reservations for that, and for its own writes.

- A refused write gets a count of 0, so `EIO`. The layout is recalled, and the next flushes go through the MDS, which gives `EDQUOT`.
- If another writer needs the bytes, the MDS asks the mirrors to give up what they have not used. A recall would interrupt the flush, and two flushes could wait for each other.
- The same query adds the flag to a layout that is older than the limit.

**Cost:** under a byte limit, each mirror makes one call to the MDS at the first extension of a grant, and each time that the file has doubled or grown by 256 MiB. Such a write
waits during an MDS outage. When the unreserved bytes run out, flushes in progress are charged, so a size can then cover their holes.

**What remains:** the repetition of an interrupted flush may exceed the limit by 1 GiB. Its `close` has succeeded, so a refusal would lose the data without an error.

## Failed attempts

- Refusing Linux every write layout under a byte limit passed the script, but the MDS then carried all data.
- The first version of this fix let three streams write 67 to 101 MB into 40 MB, in 3 of 3 runs. A LAYOUTGET that met the recall counted as an interrupted flush,
  because the quota was not exactly full. After a refusal it now gives an unconfirmed mark.

## Tests

`linux/linux-writer-exceeds-quota` failed its one run before the fix. It passed 3 of 3 with it, and `linux/concurrent-writers-exceed-quota` 5 of 5, each on both kernels.
