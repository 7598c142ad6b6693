# A term that ended during its start crashed the member

- **Found by** a run of the kernel tests at a load average of 450, in which an emulated cluster had 13 terms in 90 s. One member ended with a nil dereference.
- **Cause:** `startService` had a named result, which its goroutines captured. A step that failed because the term had ended returned nil into it, and the goroutine that loads the intents had not begun yet.
- **Fix:** the service is a local variable.
- **Test:** `TestFailedStartOfTermLeavesItsGoroutinesTheirService`. No data was lost. The fix costs nothing.
