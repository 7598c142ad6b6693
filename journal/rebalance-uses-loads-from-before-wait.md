# A rebalance ignored a server that returned

- **Found by** the independent test of the fixes to the operator's tools.
- **Symptom:** a rebalance waited for an offline disk, and then succeeded without a move, with 90, 90 and 0 objects on the disks.
- **Cause:** the loads were measured before the wait, and a pass without a move ended the rebalance.
- **Fix:** such a pass is repeated if the servers have changed meanwhile.
- **Cost:** further passes, within the limit of eight.
- **Test:** `operator/rebalance-uses-loads-from-before-wait` failed its one run before the fix, and passed 4 of 4 with it.
