# Large appends exceeded the limit of unsaved writes

- **Found by** the independent test of the core.
- **Symptom:** 24 appends of 16 MiB held 383 MiB, with a `MaxUnsavedBytes` of 32 MiB.
- **Cause:** each writer checked the budget, then waited for its grant, and charged its whole append afterwards. Other writes charge 1 MiB at a time.
- **Fix:** an atomic write of over 1 MiB checks and charges the budget in one step, just before its copy. Only one can thus pass the streams' seven eighths,
  which stays within a limit of 128 MiB or more. Waiting until the whole append fits would let streams starve it.
- **Cost:** such appends now wait at the limit.
- **Test:** `client/large-appends-exceed-unsaved-limit` failed 1 of 1 runs before, and passed 3 of 3 after.
