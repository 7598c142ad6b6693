# An old host outvotes the current member

Three hosts have one member and one witness each. Host 2 is down while hosts 0 and 1 acknowledge a change. All stop. Host 1 returns from a snapshot,
beside host 2 and without host 0. The safety row of the fault model forbids service, because one member is current. The availability row demands it.

## What no rule can distinguish

Call that run R. Let R' be the same up to the snapshot, at which host 1 crashes instead. Host 2 crashes when it does in R, and host 0 with the later of the two.
No disk is rolled back in R', and the change is never requested. Hosts 1 and 2 then start with the same bytes on their disks as in R, and host 0 is silent in both.
Their clocks can agree too. They therefore act alike in both runs. R' has only crashes and a running majority, so they must serve, and so they serve in R.

The same holds for any quorums. If a change needs the set W and a start the set S, rolling back their intersection gives such a pair.
Only W = all or S = all avoids it, and either lets one failed host stop the cluster. A wait for the third host only moves the case to the end of that wait.

## What can be distinguished

The argument needs everything that runs to be as in R'. A review looked for each way in which it is not.

| Evidence | Before | Now |
|---|---|---|
| Host 1 was restored from a copy of its files, as in the reproducer. | Served | A witness stores its file's birth time, which no copy preserves. Until a leader writes to it, a copy does not count for a start of two members. |
| The current member or witness answers before the election. | Waits or replays | The same |
| A current data server answers later. | The leader stops | The same |
| The current member returns, and the leader's log contradicts it. | It stopped, and the others kept serving. | All wait, and name the cause. |
| It returns after the leader has compacted its log. | A snapshot replaced its database. | The same wait |
| Both histories have used the same term. | Raft took their entries for equal, so the members silently differed. | The same wait |

Each link between members now starts with the sender's applied position and the random number of its latest term, which the data servers already checked.
A follower that applied its term's record just after that summary never saw the conflict, which failed the test now and then. A member without a leader now compares again at each election timeout.
`backup --from-directory` reads the stopped member with its whole log, and `restore` keeps the files of the other history as orphans.

Two kinds of evidence stay unused.

- A client that has kept running has seen the change. It can return at any later time, so it cannot prevent the wrong answers of others. No reply carries a log position yet.
- A member stores that an entry is committed with its next frame, or after 100 ms. If the others lack only entries from that last interval, these look like proposals that
  never committed, as after any crash of a leader, and its return discards them. A backup before its start has them.
  Three remedies were judged by reading, and none was built. Storing the commit before each reply doubles the syncs. A copy of the member before each such discard
  pins a whole database after an ordinary crash of a leader, and the entries alone are useless without it. A wait for all witnesses lets one lost host keep a member from returning.
  A variant of the first was [built later](stored-commit-index.md).

## Tests

`mds/old-host-outvotes-current-member` and `TestHostFromFileCopyDoesNotOutvoteCurrentMember` restore a copy. `TestChangesOfOutvotedMemberAreRecovered` reverts the witness's file in
place, requires the wrong service that the proof predicts, and then follows the manual. `TestDivergentMembersKeepTheirCommitsAndServeNothing` has the last three rows.
