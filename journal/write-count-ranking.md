# Write counts do not rule out a rollback

Seeds 21631101 and 20802405 (the latter with `-lose-source`) of workload 3 violated "no saved byte lost". The production
rule was wrong. Both mirrors acknowledged a write and restarted, one with an old disk, before the commit arrived. The
commit marked that mirror as unwitnessed, but the repair ranked the two by write count. Concurrent unsaved writes gave
the old disk a count at least as high, so it overwrote the saved write.

- A commit with an unconfirmed receipt is now refused while that mirror is suspect. The client repeats the writes.
- The commit can also follow the choice. A restarted mirror that supplies data is therefore recorded as uncompared unless
  another mirror is identical, and a commit with an unconfirmed receipt from it is refused.

Failed attempt: ranking witnessed mirrors first fixed only the second seed.

Next step: Linux saves writes without a commit, so the write count still decides for them if the sequence witnesses have
not detected the rollback. The simulated Linux client sends one write at a time and cannot show a loss there.
