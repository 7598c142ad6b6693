# The current prefix of an object

**Problem.** Only the MDS knew whether an object was complete, and nothing knew how far a copy had come. Three known issues had that cause:

- A restore [preferred a stale mirror](restore-prefers-stale-to-repaired-mirrors.md) to two repaired ones. It guessed the end of a repair from block counts.
- A restore [rejected a disk](restore-loses-truncated-repaired-mirror.md) that had been rolled back and repaired.
- After the loss of a copy's source, [copied holes gave `EIO`](salvage-omits-copied-blocks.md), as did all of a reused target.

**Design.** An object's header has an epoch and a length: the bytes before that length had all saved data at that epoch.

| Event | Prefix |
|---|---|
| A client write with a complete mirror's handle | Whole, at the grant's epoch |
| A client write with a partial mirror's handle | Not whole; a copy's progress stays |
| A fence that the MDS marks as one of a complete mirror | Whole, at the fence's epoch |
| The start of a copy to an incomplete mirror | What the MDS knows to be current, at the copy's epoch |
| Each extent of that copy | Extended up to the lowest unfinished chunk |
| The target equals its complete source, or has the last overlay | Whole |

It is in the same log as the data, so no crash or rollback separates them. A prefix that is whole at the object's minimum epoch is one bit of an
existing byte, so an ordinary write or fence logs nothing more. The store's format is now 5. The MDS stores nothing new.

A restore accepts any object that was whole after the backup's last change, and prefers the highest epoch. The rule about identical objects stays for
headers of earlier formats. The ranking by block counts is gone.

The header also has the epoch of the last truncate. That tells an idle, preallocated file from one that its writer
[truncated to its data](restore-truncates-unchanged-file.md), which had left identical objects.

**Rejected by reasoning, without a prototype.**

| Option | Why |
|---|---|
| The progress in the MDS's record, from the copy's reply | The MDS cancels the call when the source fails, so the reply that matters never arrives. |
| The progress at the end of a call only | The next round's fence can precede it. |
| A flag "repair finished" | It cannot order two objects that got their content by copies. |
| An epoch from writes and copies, but not from fences | A repaired mirror that then misses a truncate would outrank the one that applied it. |
| The prefix in `object.Status` | The MDS compares a source's status with the one that the target relays, and a target of the previous release would drop the field. |

**What remains.**

- A fence marks a mirror before its reply can show that it is lost. Readers of the prefix therefore ignore a whole one on a lost mirror.
- A partial mirror that becomes identical through client writes alone is marked only by its next fence or write.
- The prefix ends at the first 1 MiB chunk with a damaged block on the source.

**Wrong guesses.** The new fields trail the fence and copy messages, and the previous release was assumed to ignore them. It does so only in replies, so its
data servers refused every fence. The MDS now repeats such a call without them, which `operator/repair-during-upgrade` checks.

`operator/unavailable-file-has-size-of-backup` was expected to pass unchanged. Its second restore now adopted a complete copy that the first had caused,
so the file was no longer unavailable. Its two cases changed places. The other 28 strict scripts about restores passed.

**Tests.** `operator/restore-prefers-stale-to-repaired-mirrors`, `operator/restore-rejects-healed-disk`, `operator/restore-truncates-unchanged-open-file` and
`TestCopiedZerosSurviveLossOfCompleteMirror` were known failures, and are strict. `TestCopyIntoFormerMirrorSurvivesLossOfCompleteMirrors` is new.
