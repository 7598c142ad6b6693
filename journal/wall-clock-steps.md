# A wrong wall clock emptied the trash and reordered deletions

**Found by** the independent test of the metadata path, which stepped the clock of a guest.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `mds/clock-step-empties-trash`, `mds/clock-step-at-restart-empties-trash` | A clock that was a year ahead for 3 s purged the trash and the audit log. | An age was the difference of two wall times. | The clock history, below |
| `mds/clock-step-restores-older-version` | After a step back, `trash restore` returned the older of two versions. | Entries are ordered by their deletion time. | Deletion times never fall by up to an hour, and those of one path never at all. |
| `mds/clock-step-hides-audit-entries` | `audit log --since` omitted an entry. | It bisected times that were not sorted. | Each entry stores the highest time so far, which is bisected. |
| `mds/clock-step-fails-waiting-change` | `mkdir` gave `EIO` in a restart of 3 s. | The client measured its hour on the wall clock. | `CLOCK_BOOTTIME` |

## The clock history

The leader stores the ranges of wall time that its clock has passed without a step (`mds/clockhistory`). The age of a timestamp is the length of those ranges since
the clock last showed it. Trash entries, audit entries and the age conditions of `find` use that age.
The hour for which an expired client keeps its locks and deleted files starts again in each term instead, because those yield to any other client or a shortage of space.

| Option not taken | Reason |
|---|---|
| A stored expiry clock that advances no faster than the monotonic one | It never catches up after an outage, and a file deleted while the clock is behind still expires at once. |
| Trusting a step once it has lasted for some time | A clock that stays wrong for longer still purges everything. |
| Deletion times that never fall | One deletion under a clock that is a year ahead would postdate all later ones, and join them into one series. |
| Counting a long outage | It cannot be told from a new leader whose clock is ahead. |

**Checked without a change.** Certificates do not expire, and their order is a counter. A schedule deletes snapshots by their count and only after it has taken
one, so a step costs at most one early rotation.

**What remains.** A new leader whose clock is ahead by under 2 minutes shortens an age by as much. After a step back of over an hour, `trash restore` of a tree can take an earlier
series of deletions for the latest. `--since` can miss an entry of the previous release whose time is later than the upgrade.

**Tests.** The five scripts failed before the fix. `TestAgeIgnoresTheClockOfOtherTerms`, `TestExpiredOpenIgnoresTheClockOfThePreviousLeader` and `TestDeletionsOfAPathStayInOrderAfterAStepOfTheClock` cover elections.

**Cost.** An outage of the MDS of over a minute or two extends retentions and `find`'s ages by its length. The leader writes one small record each minute. An audit entry grows by 8 bytes, and a
`--since` from before the upgrade scans the log from its start. The keyed records have a new version. Speed was not measured.

**A regression, found by the independent test of this fix.** A timestamp that no period had issued was extrapolated from the nearest one. After a clock had been a year behind for 3 s,
`find` missed imported files that were 200 and 300 days old. Only later periods now count (`past-clock-step-hides-old-files-from-find`).
