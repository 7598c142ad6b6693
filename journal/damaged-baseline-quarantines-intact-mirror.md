# A damaged baseline quarantines an intact mirror (open)

- **Found by** the independent test of the core, in two load runs. One had only an MDS restart and a briefly unreachable mirror
  besides the damage.
- **Symptom:** all nodes crash with a synced file open. Mirror A has a known damaged block, and the intact mirror B starts after
  the writer's revocation. B is quarantined for revoked writes that do not exist. The block gives `EIO`, and writers can wait, until
  `accept-unsaved`, which restores the right bytes.
- **Cause:** `recordBaseline` takes A's digest, which lacks the checksum of the damaged block, so no intact mirror and no undo can
  match it. The restarted MDS has no sample of B's clock, so each of B's writes may have followed the revocation.
- **Test:** `mds/damaged-baseline-quarantines-intact-mirror`.

## Attempts

| Option | Result |
|---|---|
| Keep the checksum of a damaged block, as for an unreadable one, and use it in the baseline | This would be exact. Only the first step was built. The existing record that keeps a checksum also keeps the block's segment, so `TestCleanerMarksDamageInsteadOfMovingIt` failed, and the change was reverted. |
| The same with a new kind of record and block pointer | Not built, for lack of time. It needs a new store format with a migration and a fixture, and a second digest in the fence reply, sent only to an MDS that asks for it. This is the fix to try next. |
| Accept B if its write count equals A's, even with equal intact blocks | Rejected. B may lack one write to the damaged block and have a revoked one there. |
| Record no baseline from a damaged source | Rejected. B would be accepted with any revoked write. |
| Estimate the time of the revocation from B's clock after its return | Rejected. A clock step during the outage would hide a revoked write. |
