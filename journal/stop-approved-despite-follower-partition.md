# `ok-to-stop` approved the leader of partitioned followers

**Found by.** The independent test of the operator's tools.

**Symptom.** The followers had lost their connection. `status` was `Healthy`, and after the approved stop nothing was readable for the 40 s observed.

**Cause.** The state of a member depended only on the link from the leader.

**Fix.** Each member reports its links. Both followers are `partitioned` if one lacks its link to the other, and then count toward the quorum
only while the leader stays. A follower without a link to the leader is `unreachable`.

**Cost.** The protocol between members has version 5 instead of 4; an upgrade already restarts them together. A returning member becomes
a `follower` up to one report (100 ms) later. `wait` does not return during such a partition.

**Tests.** `operator/stop-approved-despite-follower-partition` fails without the fix and passes with it.
