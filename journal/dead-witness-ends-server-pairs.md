# A dead server in a full maintenance let one witness take a change

**Found by.** The independent test of the last server fixes.

**Symptom.** Two domains with two servers each were in maintenance. One server was declared dead, and another alone witnessed a change.
An older disk of the MDS then started beside the other three, and answered `ENOENT` for the saved directory.

**Cause.** A start tolerates one missing server because, with two pairs of optional servers, a change needs two. The death ended that rule
for changes, but the old disk did not know of it. Counting a leaving server at a start had extended the error to an early end of maintenance.

**Fix.** `requiresServerPair` also counts dead and replaced stores, once for each name, while two servers are left. It now also holds if all
of those are leaving. A start tolerates the missing server only if no server is joining or leaving, which undoes
[an earlier fix](early-end-of-maintenance-blocks-start.md). After such a prefix, two servers store each change and the entry that precedes the
first witness. If all servers but one are declared dead, [the known case](undetected-metadata-rollbacks.md#what-no-rule-can-detect) remains.
The other writers of a role were read: a restore makes witnesses. A change of the failure domain excludes a server at its admission, and
was not tested in a full maintenance.

**Cost.** In a full maintenance with one running server, changes wait until a second returns or all others are declared dead.

**Tests.** `mds/dead-leaving-witness-confirms-old-metadata` and `mds/dead-optional-witness-confirms-old-metadata` each failed 1 of 1 runs
before, and passed 3 of 3 after. `TestChangeNeedsTwoServersAfterDeathInFullMaintenance` has the quorum.

**Regressions.** The independent test of this fix found two waits, and no old metadata after `remove-server` or a change of the domain. A disk that had died in an earlier
maintenance counted forever. It is now excluded once a server is a witness again: `mds/earlier-death-blocks-changes-in-maintenance` failed 1 of 1 runs before, and
passed 3 of 3. A disk that is replaced beside a stopped domain cannot join, because that needs a quorum. Accepting it would let one known server take a change, which is the bug
above. `mds/replaced-disk-blocks-changes-in-maintenance` is the expected failure.
