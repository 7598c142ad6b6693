# Flushes that competed for a quota blocked a reader

- **Found by** the independent test of the second [fix for followers](follower-in-quota-gets-zeros.md), of which it was a regression.
- **Symptom:** two buffered Linux writers reached a quota, and a reader on another host then waited for up to 83 s.
- **Cause,** as inferred: after one mirror's refusal, the other's request waited for its own timeout, so the recall interrupted the flush and left a mark.
- **Fix:** after a refusal, the file's requests that do not fit beside the admitted writes fail at once. No other path has that timeout.
- **Cost:** for 2 minutes, those requests do not wait 3 s for space to become free.
- **Test:** `linux/competing-flushes-block-reader` failed its one run before, and passed 2 of 2 with the fix.
  It also checks the total size, so its marker accepts the [open excess](eight-flushes-exceed-quota.md), which these runs did not show. A wait fails it.
