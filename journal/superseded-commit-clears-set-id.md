# A late commit clears a newer set-ID bit

**Found by** the review of the fix for [repeated commits](repeated-commit-undoes-attributes.md).

**Symptom.** An MDS crash loses the reply to an unprivileged writer's close. Another host overwrites the file, and sets its set-UID bit
and its mtime. When the first writer returns, the content and the mtime stay, but the bit is cleared.

**Cause.** The MDS refuses the repeated commit, and the writer's next grant clears the bit. By the code, another host's truncate or unused
grant has the same result, as has a revocation before the first commit. Those cases have no test.

**Why that fix does not cover it.** The other writer's commit replaces the stored position, so the MDS cannot tell whether the first commit ran.
If it did not, it may have to clear the bits: a root client can write for another user under a grant that kept them. Only a stored
epoch of the last `chmod` could decide that, together with a kind of grant that permits only a commit. These changes of format and protocol were not built.
After a truncate or another grant, the refusal is also what makes the client discard the data that it has read ahead.

**Test.** `mds/superseded-commit-clears-set-id` is an expected failure. It failed 6 runs of 6, and its control passed.

## After the lease or the grace period

The independent test of that fix found another trigger, which needs no second writer. The reply to a close is lost, and the writer stays
cut off beyond its lease, or beyond the grace period of a restart. Its repeated commit then clears another host's set-UID bit and also replaces
its explicit mtime with the time of the write. This also happened before that fix. The cause was not traced, and no fix was attempted.

**Test.** `mds/commit-after-lease-undoes-attributes` is an expected failure. It failed 6 runs of 6, and its control passed. The grace period has no test.

Both cases were later [fixed](late-commit.md).
