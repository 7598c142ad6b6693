# A narrowed export setting let a writer continue

**Found by.** The independent test of the rights.

**Symptom.** After the `export` setting gained `path=` and the MDS restarted, a host kept writing its open file outside that path.

**Cause.** Only `export add` and `export remove` revoked clients. A new term knew just a digest of the earlier rules, and accepted a write intent as proof that the file was reachable.

**Fix.** The rules under which the clients hold their state are stored, after the revocations of a change. Before a term answers a client, it revokes those that have
lost a right since. That also completes an `export add` that a failover has interrupted. A store of the previous release has only the digest: if that differs, the
clients of a configured rule with a path are revoked.

**Failed first.** Revoking every client without full rights in that case. The independent test of the upgrade added an unrelated network in the same restart, and a host with
root squash lost its lock. `TestUnknownFormerRulesRevokeOnlyConfiguredPaths` covers that.

**Tests.** `access/narrowed-export-setting-lets-writer-continue` and `TestNextTermRevokesOnlyHostsThatHaveLostARight`.

**Cost.** One new record for each rule. A failover to a member with a narrower setting costs the affected hosts their locks.
