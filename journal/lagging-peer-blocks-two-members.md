# An intact member waited beside one that had missed commits

- **Found by** the checker (seed 9011).
- **Symptom:** one member missed a commit, the other two stopped, and one of them returned. Nothing was served until the third did.
- **Cause:** the witnesses recorded the exclusion but no commit under it, so the starting member's disk could have been old.

## Fix

An exclusion has a bound, and a commit without the member waits until the witnesses have a bound that covers it. A starting member whose log
reaches both that bound and its peer's log certifies itself. It reads its own witness set: the first commit that it lacks was recorded there.

The absent leader may hold an acknowledgment that the member has lost. So the member first writes a higher term to the witnesses, and a leader
that sees one in the reply to its bound steps down. A barrier entry after each bound would do the same, but would itself need a bound.

A bound makes every commit depend on the witnesses. The leader therefore drops it when the loss of one failure domain would end the quorum.
The first version counted single servers, and its independent test stopped all commits with one host (`mds/lost-host-stops-bounded-commits`).

**Cost:** while a member is excluded, each commit takes one more round trip and sync, on 1 to 4 data servers. If most witnesses then fail
at the same moment, commits stop until one of them or the member returns.

**What remains:** after commits without a bound, the two members wait as before. That needs a failed witness, or a domain with most of them.
`TestTwoMembersServeAfterCommitWithoutSpareWitness` is an expected failure. Keeping the bound there is what stopped all commits in the first version.

## Tests

`TestIntactMemberServesWithAnExcludedOne`, `TestLeaderCommitsNothingBeyondTheBoundAfterALaterTermIsWitnessed`,
`TestTwoMembersKeepCommittingWhileTheWitnessesFailInTurn` and `TestWitnessRecordOfVersion1HasNoBound`. The script
`mds/lagging-peer-blocks-two-members` failed 1 of 1 runs before, and passed 3 of 3 after. `TestStatusNamesMemberThatOthersWaitFor` used this wait, and now also stops two witnesses.

`model/member_admission.pml` has the rules under `WITH_BOUND`, and gives a counterexample without each of the three. The test allows one term
before the admission. With three entries and two records, Spin found no error in all 14 million states. With three terms in any order, Spin found no error in 50 million states, and then ran out of memory.
