# Blocks that a repair had copied are lost with its source (open)

The review of the journal listed it. One mirror is lost, and the other while a repair copies it. Every read gives `EIO`,
also of the blocks that the target already has.

The target can be a reused old object, and [does not record](damage-loss-and-health.md#files-without-a-source) which blocks are
current. Serving them could return old bytes, or zeros for blocks that were not copied. A fix needs the copy's progress as
durable state of the target, and was not built.

Expected failure: `TestCopiedBlocksSurviveLossOfCompleteMirror`.
