# A snapshot lacked a Linux flush that preceded its last write

**Found by** reading, when [clones were built](shared-blocks.md#the-metadata-server).

**Symptom.** A direct Linux host saves a record, and then counts it in the file's header. A snapshot had the new header without the record, which no power loss could leave.

**Cause.** The MDS asks for the size, and then has the object cloned and cut to it. A Linux flush needs no commit, so one can end in between.

**Fix.** The clone's fence names the host's grant. The data server raises the length to what that host has synced, under the lock of the source, and the MDS takes the size from the reply.

| Rejected on paper | Reason |
|---|---|
| Take the whole object | It can end in a flush that is in progress, with holes. |
| Clone again if the size has changed | A steady appender would starve the snapshot. |
| Hold the records of flushes during the clone | They are per server, so every Linux writer there would wait, for seconds beside a large file. |

**Cost.** One more field in a fence. If a flush ends between the clones of two mirrors, they differ: a snapshot repairs the second, and `cp` copies the bytes. Not measured.

**Test.** `TestSnapshotHasEachLinuxFlushThatPrecedesItsLastWrite` failed 3 of 3 runs before, and passed 16 of 16.
