# Two commands misread a metadata server of the first release

**Found by.** The second independent test of the operator's tools.

**Symptom.** During an upgrade, `wait` succeeded while a data server was down, and `quota set --files` removed the byte
limit.

**Cause.** That server omits the count of offline mirrors, and reads an omitted limit as none.

**Fix.** With such a server, `wait` waits for every data server that is not dead, and `quota set` requires both limits.

**No fix.** That server has no `ok-to-stop`, and reports only the number of pending verifications. Under a steady load `wait`
cannot tell new ones from old ones, so it returns only when the writers pause.

**Tests.** Each of `operator/upgrade-wait-ignores-offline-server` and `upgrade-quota-set-removes-limit` failed in 1 of 1 runs
before the fix, and passed 1 of 1 with it.

**Cost.** With that server, `wait` needs a pause of the writers, and `quota set` both limits.
