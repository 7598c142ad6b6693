# Deleted versions kept a server from freeing space

**Found by.** The independent stress test.

**Symptom.** After the deletion of 6,000 versions of a 2 MiB file, a writer waited for over 60 s for the space of an unrelated deleted file.

**Cause.** A block has no reference count, so the removal of each version read the other versions of its page group.

**Fix.** A group with 32 or more versions keeps counts in memory between records. A version leaves the counts before it changes or is removed, and is counted again
by the next search. Overwrites and the rebuild of an index use the same search.

**Rejected.** One pass for all deleted members: it needs their object locks under the family's lock, against the lock order.

**Cost.** Up to about 32 MiB of memory, plus the latest group. The write in the script took 7 s, at a load average above 100.

**Tests.** `ds/deleted-versions-block-freeing-of-space` fails on 4edff959. `TestManyVersionsKeepExactlyTheirLiveBlocks` checks the counts against the index.

## The rebuild of many versions

A repair's copy compared each page with all versions of its group. The counts now also name one holder of each checksum, so a copy examines at most one version for each block.
`BenchmarkCopyOfVersions`, in ms for each page, one run each on a loaded machine:

| Versions | 300 | 600 | 3,000 | 6,000 |
|---|---|---|---|---|
| Before | 2.6 | 4.4 | 6.5 | Stopped after 200 s |
| After | 2.0 | 3.0 | 1.8 | 3.4 |

Filling that map costs several searches, and the groups of a file with over about 1,000 changed pages leave the cache between two of its versions. So the map is filled only for a second
target of a group that is still cached, and such a large file keeps the search. The runs with 300 and 3,000 versions preceded that rule.
`TestCopyOfManyVersionsSharesEveryBlockAndExaminesFew` checks the bound, and that no block is stored twice.

## The cleaner moved the blocks of deleted versions

**Found by** two runs of CI, in which the script's write took over 60 s. A pause of 4 s before the deletion repeats it, because the idle store then starts to clean.

**Cause.** One goroutine cleans segments and removes the pages of deleted objects, so the removal waited until the cleaner had moved the blocks of every version.
Three quarters of that work was the search for shared blocks, which each hold of the family's lock repeats for 100 ms of moves.

**Fix.** Between two holds, the cleaner pauses for as long as the hold took, so that deletions get the lock, and then removes the deleted objects. A hold moves versions for at least as long as its search.

| 4,000 versions, one concurrent run each on three loaded cores | Write | CPU time of a server |
|---|---|---|
| Before | 113 s | 47 s |
| With the pause and the longer hold alone | 140 s | 57 s |
| With the removal too | 17 s | 5 s |

**Cost.** The move of a page group that needs several holds pauses for half of its time, and a call can wait for twice the search.

**Tests.** `TestMoveOfManyVersionsRemovesTheDeletedOnes` fails without the removal. The script's setup made 6,000 clones in sequence, which exceeded the runner's limit once. It now makes 2,000
in 20 branches of one family. Its limit is 30 CPU seconds, of which a server took 1 to 3.
On 4edff959, one write took 152 s and 69 CPU seconds, and another had not ended after 200 s.
