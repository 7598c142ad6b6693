# Nested shared locks stalled for ever longer behind a writer

- **Found by** the independent test of [the fix for a starved write lock](readers-starve-write-lock.md), which caused it.
- **Symptom:** overlapping jobs each took a shared lock twice. Beside one exclusive waiter they stalled for 10, 20, 40 s and so on, and the waiter never got its lock.
- **Cause:** each precedence followed the previous one at once, and doubled although it had itself delayed the holders.

**Fix.** Readers now get an interval without precedence, as long as the period. Only the first three periods double regardless of the holders, and 16 generations of holders end their intervals early.
Later ones last 10 s, or up to twice the time that two generations take outside a period.

**Failed attempt:** with that last rule alone, `client/readers-starve-write-lock` failed. Its holder waits for the next reader with a timeout of 30 s, which no measurement shows.

**Cost:** a writer behind slow readers waits longer. Holders that always overlap, and wait over 40 s for a later reader, can starve it, as on a local disk.
They then run for about half of the time.

**Tests:** `client/nested-shared-locks-stall-behind-writer` failed 1 of 1 runs before, and passed 4 of 4 after. `TestPrecedenceGrowsOnlyWithHoldTime` has the lengths.
