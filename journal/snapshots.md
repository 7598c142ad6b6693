# Snapshots of directory trees

## Problem

A pipeline that overwrites last night's results cannot be undone: mirrors copy the mistake, and the trash keeps only deletions. A snapshot
must take the same time for 10 million files as for 10,000, must not disturb 25,000 open files, and must cost a cluster without snapshots nothing.

## Design

A snapshot is one record. The first later change of an inode, a directory entry or a file's content stores what it replaces as a *history record*,
in the batch of that change. A reader takes the live record if it is older than the snapshot, and otherwise the history record.

| Question | Answer |
|---|---|
| When is the instant? | A transaction reads the snapshot table once, after its locks. The creation publishes a new table, and then waits for the inodes that are locked. No lock is added to any other path. |
| Which snapshots contain a file? | For each of its names, those that contain the directory and are newer than the name. A lost name leaves its snapshots in the inode, so no rename changes the answer, and the ancestors need no locks. |
| A closed file's data | Stays in the live file's objects. The next write grant or truncate first clones them. A deleted file is kept itself. |
| An open file's data | The creation clones it without a recall, and the snapshot takes the size and mtime of the clone. |
| Protection | A clone is an ordinary file without a name, so repair, scrub, drain and rebalance know nothing of snapshots. |
| Freeing, space and `diff` | Each history record is indexed under its newest holder in each tree. A deletion moves the entry to the next holder, or frees the record. |
| A crash during the creation | The snapshot was never readable. The next leader deletes it, and the command's retry creates another. |

## Options that were rejected

- **Whole volumes only**, with every key versioned. It needs no test of membership, but scratch files beside a protected tree would never be freed.
- **`EXDEV` at the border of a tree**, as quotas have. Membership would be the live ancestry, but `rename(2)` would start to fail in running pipelines when somebody takes a snapshot.
  Hard links that already cross the border need a memory in the inode anyway.
- **A version of each changed bucket.** Each create would have to read whether its bucket has one yet, and temporary files would leave records. Entries have their creation time
  instead, so only the removal of an entry that a snapshot holds writes anything.
- **Recalling the writers.** It gives identical mirrors for free, but marks each Linux host's files for 80 s, and makes 25,000 writers fetch new layouts.
- **Inode numbers that are allocated at the first lookup.** A backup of 40 million files would write and delete 40 million records. **A hash** of snapshot and file can collide,
  and clients key their caches by that number. Each snapshot maps the few occupied 2^32 ranges of live IDs to a range of its own instead.
- **A clone for each file that is read**, so that readers have immutable objects. A later rebalance or rebuild would move clone and original separately, and double the space.
- **`.snapshot` in every subdirectory.** One directory would have two parents, which the kernel's dentry cache does not allow.

## Wrong guesses

- "Transactions that share no inode need no order." A directory could move into the tree under the old table while a file below it changed under the new one.
  That change would see the file outside, and store no history. The table is therefore published under the mutex of directory moves.
- "A file whose writer finishes during the creation needs no clone." It would have the old size with newer overwrites, which no crash can produce.
  The creation therefore also clones each file that has had a commit since the instant.
- The first listing ended a page between two history records of one cookie, and dropped an entry. The comparison with the live tree of each snapshot's time found it in its first run.
- "More parallel clones shorten the creation." With 25,000 open files, 1,024 at once took as long as 128, and only filled the queues of the writers.
- The first test of a reader under an old layout passed without the data server's check, because the Go client also asks the MDS when a reply names a newer write.
  A copy or a truncate names no write, so the check stays, and has a test of its own.
- "No repair can improve a clone whose source is damaged." An offline mirror of the live file could, but it has no clone, so the snapshot lost a block that the live file
  got back. A damaged clone now counts only if every mirror that may have the block was cloned.
- The first wait for a clone ran before a request had joined the file's waiters, so requests would have lost their order. It now waits among them.

## Restore and replicate

`restore` runs on the MDS. A client would need an unsquashed root, and could be led out of the tree by a symbolic link.

`replicate` keeps its state in the names of the source's snapshots, because a marker file would make the destination unequal, and not every file system has xattrs.
Resuming with the interrupted snapshot was rejected: one unreadable file in it would block the replica forever. A run applies the differences from every state that the destination may have.

## Measurements

One machine with 32 cores, whose load from other work was 30 to 170. tmpfs stood in for the disks in the rows that say so.

| Case | Result |
|---|---|
| `create`, 1 million closed files | 24, 24 and 26 ms |
| `diff` and `restore` after 99 changes among them | 26 to 51 ms; 84 ms |
| `replicate` after 100 changes among 100,000 files, tmpfs | 0.21 to 0.26 s. The first run took 41 s and 400 MB. |
| 25,000 open files, 5,000 saved writes/s of 4 KiB with one commit each, tmpfs: longest stall without a snapshot | 71 and 142 ms |
| The same with three snapshots, 1,024 parallel clones | Stalls of 624, 667 and 2,193 ms; `create` took 1.1 to 3.6 s |
| The same with 128 parallel clones | Stalls of 61 and 87 ms; `create` took 1.1 to 1.6 s. No error and no repair. |
| Closed loop, 2,000 open files, tmpfs: saved writes/s with no snapshot, and with 24 earlier ones and one during the run | 10,375, 16,988 and 13,874; 12,068, 12,234 and 15,193. The noise exceeds any difference. |
| The same with 24 snapshots taken without a pause during the 12 s | 21%, 18% and 47% below the preceding run without any |
| 100 snapshots of a 1 GiB file, each followed by a 4 KiB overwrite, tmpfs | 74 KiB each on each mirror. A read took 1.05 to 1.27 s before, 1.05 to 1.14 s after, and 1.00 to 1.13 s in a snapshot. |
