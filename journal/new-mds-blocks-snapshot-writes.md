# A new MDS could not clone on data servers of the fourth release

**Found by** the independent review of the fixes to the data servers.

**Symptom.** If the MDS started the new program first, each write to a file in a snapshot waited until its data servers were upgraded.

**Cause.** The fence had [new fields](undo-removes-shared-write.md), which those servers refuse. Its only fallback was the encoding of the third release, which has no clone and no position for an undo.

**Fix.** The fourth release's encoding is tried first. **Cost:** one more refused call on the third release.

**Test.** `operator/new-mds-blocks-snapshot-writes-on-old-servers` failed before.
