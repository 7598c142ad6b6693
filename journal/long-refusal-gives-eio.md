# A change that had waited for an hour got EIO

- **Found by** the independent test of the log witnesses, by reading.
- **Symptom:** during a long outage of one of two domains, a waiting change ended with `ErrOutcomeUnknown`.
- **Cause:** the time since its first attempt kept counting, although the server had answered every attempt.
- **Fix:** an answered attempt does not start that time. One whose session was lost still does.
- **Cost:** none.
- **Test:** `TestRefusedChangeWaitsBeyondReplayRetention`, on a simulated clock, failed 1 of 1 runs before.
