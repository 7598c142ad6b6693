# A gateway was ready without a leader

**Found by.** The independent test of the operator's tools.

**Symptom.** After one follower hung and the leader died, `/readyz` of a gateway still answered 200.

**Cause.** Readiness meant an open announcement connection, and a hung follower closes none.

**Fix.** `/readyz` asks the latest leader for a new announcement. So does the metric `gateway_term`, which had the same mistake.

**Cost.** One TLS connection for each check or scrape, and up to 2 s if the leader hangs.

**Tests.** `operator/gateway-is-ready-without-leader` failed in 2 of 2 runs before the fix, and passed 3 of 3 with it.
