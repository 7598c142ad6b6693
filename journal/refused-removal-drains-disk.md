# A refused removal drained a disk

- **Found by** the independent test of the fixes to the operator's tools.
- **Symptom:** `remove-server` of a host was refused for its second disk, and the empty first one returned as `draining`.
- **Cause:** each disk was removed before the next was checked. That became visible when a removal began to set the state.
- **Fix:** all disks are checked first. One that comes online between the two steps can still cause a partial removal.
- **Cost:** none.
- **Test:** `operator/refused-removal-drains-disk` failed its one run before the fix, and passed 4 of 4 with it.
