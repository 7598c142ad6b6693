# Late commits and explicit attributes

**Problem.** A writer whose grant had ended committed its writes under a new one. That [cleared a set-ID bit and replaced an
mtime](superseded-commit-clears-set-id.md) that had been set after those writes. Workflow managers resume by the mtime.

**Two causes.** The commit did not say when its writes were made. And the new grant cleared the bits by itself, because its handles permit writes without any commit.

**Design.**

- The client keeps each write's position across grants, so the commit names the epoch of its last write.
- The inode stores the epochs of the last explicit change and of the last new set-ID bit (16 bytes, only after such a change). Those changes
  need a file without an intent, so epochs order them exactly against every grant. A commit of earlier writes leaves the attribute alone.
- A client that has only a commit left asks with GET_COMMIT_LAYOUT. For a set-ID file, it gets a grant with read handles, and the bits stay. Other
  files get an ordinary layout, so a writer that goes on needs no second request.

**Rejected by reasoning, without a prototype.**

| Option | Why |
|---|---|
| One epoch for both attributes | A root client writes for another user under a grant that keeps the bits. After a mere `utimensat`, its late commit must still clear them. |
| Clear the bits only at commits | A client could change a set-ID program and never commit. |
| Accept the commit without a grant | The client needs the grant's epochs and size to learn of a removed tail, a truncate or another writer. |

**Nearly missed.** Read handles alone were not enough: a WRITE with the layout's stateid makes the MDS write to the mirrors, and relied on the grant to have
cleared the bits. It now clears them itself.

**What remains.** A write that had not reached every mirror is sent again after the change, and rightly counts as later. A `chmod` that repeats a
bit which is already set raises no epoch, and must not: `chmod g-w` sends the same request, with the bit from its `stat`, and would keep the bit on content that another user has written. Clients of the third release name no epoch in a late commit, and behave as before.

**Tests.** `mds/superseded-commit-clears-set-id` and `mds/commit-after-lease-undoes-attributes` were expected failures.
`TestLateCommitUndoesOnlyAttributesThatPrecedeItsWrite` adds a revocation before the first commit, and the two cases that must clear the bit.
