# The undo removed a write that both mirrors had

**Found by.** The simulation, in 3 of 2 million schedules. The independent diagnosis of recorded failures traced them, and showed two on real processes.

**Symptom.** A reader saw an unsaved overwrite that both mirrors had. After damage or the loss of the fenced mirror A, it was gone, or one of its blocks was.

**Cause.** The [undo by position](undo-by-position.md) removes every write of the unfenced mirror B after its recorded sequence number, unless a prefix of its log has A's digest.
No prefix has it if A has a damaged block, one more write, or lacks an earlier one.

**Fix.** Each undo entry has a fingerprint of the blocks that its write has left. The fence of a revoked writer lists A's latest 512, and the MDS stores them with B's `UnfencedState`.
B keeps each block that such a write has left, because A has had that content before its fence. A fingerprint vouches for one write, so a revoked writer cannot repeat an earlier one.

| Rejected on paper | Reason |
|---|---|
| Skip the undo if B's run ended before the revocation | A refused connection proves nothing, and clocks do not compare across runs. |
| Bound the revocation by the time since B's last probe | A paused virtual machine would keep a revoked write. It also misses the seed in which A lacks writes. |
| Keep the checksum of a damaged block | It covers one of the three seeds. |
| Stop the undo at the newest shared write | That write can be delayed behind a revoked one. |

**Cost.** New fields in the fence and its reply, in the undo entries (DS store 6), and in a file's record (`Keyed` 10), which grows by up to 12 KiB while a mirror is unfenced.
One hash of the checksums for each write. Not measured.

## Limits

A shared write is still undone in these cases.

- A has over 512 later writes.
- Its block also has bytes of a write that only one mirror had, or it extends the file after such a write.
- The MDS has not stored the list, and A restarts or lists over 512 other objects before the fence is repeated. Or either server runs an earlier release.

A lost reply or a restart of the MDS alone was such a case too, until A kept its latest lists in memory (`TestRepeatedFenceListsTheSameWrites`).

B cannot decide these cases alone. Its disk is the same whether a write preceded the revocation or followed it, and keeping a revoked write could replace saved bytes, while
removing an unsaved one is within the fault model. Only A's list tells them apart, and a record of bounded size cannot hold every list. A block with two writes would need
the byte ranges of each in the undo log, which was not built.

The same holds where no undo is possible: B's saved bytes are gone or cannot be identified, so the file waits, and only the operator's `accept-unsaved` gives it other bytes
(`TestRevokedWritesEnterAFileOnlyWhenOperatorAcceptsThem`).

## Tests

`ds/repair-reverts-block-of-read-overwrite` and `ds/mirror-loss-undoes-overwrite-of-both-mirrors` fail on 4edff959, as do the seeds of `TestUndoKeepsWritesThatBothMirrorsHad`.
`TestUndoKeepsOnlyTheWritesThatTheFencedMirrorHad` covers the store. 200,000 schedules of `TestRevokedWritersKeepInvariants` passed.

`TestRevokedWriterRepeatsAnUndoneWrite` relied on this bug to lose an acknowledged write. It now uses the second limit, and still fails without the repetition.
