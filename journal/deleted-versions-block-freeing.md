# Deleted versions kept a server from freeing space

**Found by.** The independent stress test.

**Symptom.** After the deletion of 6,000 versions of a 2 MiB file, a writer waited for over 60 s for the space of an unrelated deleted file.

**Cause.** A block has no reference count, so the removal of each version read the other versions of its page group.

**Fix.** A group with 32 or more versions keeps counts in memory between records. A version leaves the counts before it changes or is removed, and is counted again
by the next search. Overwrites and the rebuild of an index use the same search.

**Rejected.** One pass for all deleted members: it needs their object locks under the family's lock, against the lock order.

**Cost.** Up to about 32 MiB of memory, plus the latest group. The write in the script took 7 s, at a load average above 100.
A repair's copy still compares each page with all versions of its group, so the rebuild of thousands of changed clones of one file remains quadratic.

**Tests.** `ds/deleted-versions-block-freeing-of-space` fails on 4edff959. `TestManyVersionsKeepExactlyTheirLiveBlocks` checks the counts against the index.
