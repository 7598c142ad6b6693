# A removed server returned as `active`

**Found by.** The independent test of the operator's tools.

**Symptom.** A server that was removed after `dead-server-timeout` received new mirrors when it started again.

**Cause.** `RemoveServer` relied on the policy of an earlier `drain` or `set-server-state`.

**Fix.** It sets `PolicyDraining`, unless the server was declared dead.

**Cost.** None.

**Tests.** `operator/removed-server-returns-active` fails without the fix and passes with it.
