# Concurrent opens below a once-renamed directory gave ESTALE

- **Found by** the independent test of the [check of former names](truncating-open-escapes-name-history.md), of which it was a regression.
- **Cause:** after the directory's refusal, a call makes its final attempt. If another thread had cached the name, that was a LOOKUP and an OPEN by filehandle, which the file's own history refused.
- **Failed attempt:** [accepting that OPEN](refusals-exceed-linux-open-attempts.md) destroyed files.
- **Fix:** for a file that has ever lost a name, the first LOOKUP within 2 s of that refusal gets `NFS4ERR_STALE`. Linux then discards the name and opens by name, within the same attempt.
  No further OPEN is accepted, so no former name can pass.
- **Cost:** if a `stat` sends that LOOKUP, it repeats it, and the open can fail as before. By the source, Linux also detaches a mount that was made on that very file in those 2 s.
- **Elsewhere:** the same refusal [does not work](former-name-write-in-exemption.md) for the final attempts of refused waiters.
- **Tests:** `linux/concurrent-opens-below-renamed-directory-give-estale` failed 2 of 40 opens in one run before. It passed 4 of 4 runs, one on 6.1. `TestOneLookupIsRefusedAfterTheRefusalOfAPath` has the rule.
- **Still open:** on a loaded machine, one of nine later runs had 1 failed open. Its cause was not traced. The script is an intermittent failure for that count only.
