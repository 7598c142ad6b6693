# An early end of maintenance blocks the next start

**Found by.** The independent test of the last corrections.

**Symptom.** The MDS serves nothing although only one data server is down. Release 573aadc served.

**Cause.** The activated server keeps `roleLeaving` without a quorum, and `hasConfirmationQuorum` tolerates a missing server only if all
are optional.

**Failed attempt.** The start counted the leaving server toward the two pairs, and the script passed 2 of 2 runs. The independent test of
that change then got [old metadata](dead-witness-ends-server-pairs.md) after that server was declared dead. By the code, the fix of that bug
does not make the attempt safe: the leaving server can become a witness without storing a later entry. Its death then lets the missing
server take a change alone. A wait is better than old metadata, so the attempt was undone.

**Tests.** `mds/early-end-of-maintenance-blocks-start` failed 4 of 4 runs before the attempt, and is marked as a known issue.
`TestOnlyEnoughLogWitnessesConfirmMetadata` has the states that must wait.
