# A recall canceled the quota's error for a stalled Linux host

- **Found by** a run of CI under heavy load. `TestCopyWithoutSpaceFailsOrIsComplete/quota` lost the end of a copy whose `close` had succeeded, on a declared host without `sync`.
- **Cause:** after a mirror had failed a write, the MDS waited 250 ms and then recalled the layout. A host that was stalled for that time read the recall before the reply. That canceled the WRITE, made its pages dirty again, and ended the `close` without an error.
  That run had no trace, so this is inferred from a reproduction: with pauses of 0.4 s, 5 of 22 such closes succeeded.
- **Fix:** the host must first answer eight consecutive callbacks, which shows that it runs. That is no proof, because Linux reports nothing about a failed write. The deferral still ends after 30 s.
- **Cost:** eight round trips for each such recall. A dead host delays it for those 30 s.
- **Test:** `linux/stalled-host-misses-quota-error` failed 2 of 2 runs without the fix, with 3 of 16 closes.
