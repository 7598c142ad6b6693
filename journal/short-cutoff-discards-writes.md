# A short cutoff discarded accepted writes

The review of the journal and the manual found three cases.

## A writer without a layout had only 3 s (fixed)

A writer that ignores a recall keeps its writes for `recall-timeout`, 5 s. One that had obeyed it, and had returned its layout
with unsaved writes, kept the next grant for only 3 s. It now has the longer of the two. The 3 s remain where the MDS does not
know of unsaved writes, as after its restart, because every idle writer would otherwise delay the others for longer.

Cost: a writer that dies between its return and its next request delays the others by 5 s instead of 3 s.
`TestWriterWithUnsavedWritesKeepsNextGrantForRecallTimeout` failed 2 of 2 runs without the change. Its first version failed
for the wrong reason: it sent the statistics of Linux, which ask for no grant.

## A `recall-timeout` under 3 s gave errors (fixed)

A client needs up to 2.5 s to leave a [silent forwarder](silent-forwarder.md) or follower, in which its recall is lost. A Go
client with a forwarded connection now has at least 3 s. The MDS knows that from the connection itself.

A heartbeat from each idle writer would cost 2 calls a second and still fail below 1 s. A minimum for all clients would
override the operator's setting where it does no harm. Cost: a dead client behind a forwarder delays others by up to 3 s.
`TestWriterBehindSilentFollowerSurvivesShortRecallTimeout` got `ErrDataLost` in 3 of 3 runs before the change.
Both tests passed 14 of 14 runs afterwards.

## Writes that conflict with nothing (open)

After a longer cutoff, another client's write discards the unsaved overwrites, even if the ranges are disjoint. The writer
gets `ErrDataLost`. Grant epochs cover whole files, so neither the MDS nor the client knows the ranges of the other writer.

No fix was built. Commits do not list ranges, a revoked writer commits nothing, and Linux overwrites without a commit, so
the data servers would have to record the ranges of each epoch durably. Waiting for the lease would only move the limit to 90 s,
and block every other writer for that long. `TestCutOffWriterKeepsOverwriteThatConflictsWithNothing` is an expected failure.
