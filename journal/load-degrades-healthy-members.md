# A healthy cluster under load was Degraded

**Found by.** The independent test of the dashboard.

**Symptom.** With three members and 100 creates a second, 13 of 80 calls of `status` said "1 metadata member not in sync".

**Cause.** A member had to have the commit index of that instant, which the faster follower alone can advance.

**Fix.** The call takes the commit index first, and waits up to 500 ms for each linked follower to acknowledge it. A tolerance in entries was rejected, because `wait` and
`ok-to-stop` rely on the same answer.

**Cost.** `status` takes 500 ms longer while a linked follower is behind.

**Test.** `mds/load-degrades-healthy-members`.
