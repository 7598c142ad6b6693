# A deletion destroys a file that a client with an expired lease has open (open)

The review of the manual's limits listed it. A client is cut off for longer than its lease, another deletes a file that it
has open, and its next read gives `ESTALE`.

The MDS cannot tell that client from a dead one, and releases its opens. Keeping them for longer only moves the limit, and a
dead host would hold the space and quota of deleted files meanwhile. Nothing was changed. `lease-period` sets the limit.

Expected failure: `TestOpenFileSurvivesDeletionAfterLeaseExpiry`.
