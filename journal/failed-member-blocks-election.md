# Two intact members elected no leader after the third had failed

- **Found by** the independent test of the metadata server.
- **Symptom:** both followers restarted while the leader's disk hung, and stayed `catching-up` after it was killed.
- **Cause:** a starting member must reach each peer's reported log. The hung leader had reported an uncommitted entry, and could
  never lower that floor.
- **Fix:** a member that is catching up and has had no leader for 1.2 s asks for a certificate, as it would at a start with one
  peer. It then keeps only the issuer's floor. A restart of that member at that moment would give the same state, so the model's
  rules are unchanged.
- **Cost:** one more field in the members' reports.
- **Tests:** `TestCertificateRemovesFloorOfFailedPeer`. The script `mds/failed-member-blocks-election` failed 1 of 1 runs before,
  and passed 1 of 1 after.
