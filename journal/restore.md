# Restoring the metadata

## Problem

A backup is older than the data servers. An MDS that simply started from it would destroy newer data in five ways:
a recorded digest marks a newer mirror as lost, a repair copies over it, a pending truncate cuts it, the sweep of
unlinked files deletes it, and orphan collection deletes every file created since. It would also give wrong answers:
a file truncated since keeps its old size, and the missing bytes read as zeros.

## Options

1. **A restored state in the recovery state machine**, resolved when each file is first used. The cluster serves at
   once. But every path that drops, cuts or copies needs a guard, for good, and a file's record cannot find objects
   that it does not list: a file that was emptied and written again has new serials. Not built.
2. **A read-only cluster after a restore.** Safe, but there is no way back to service. Not built.
3. **Reconcile offline**, in the restore command. Chosen. It loads the backup into a temporary store, admits the data
   servers under its own term, merges their object lists with the file records by file ID, rewrites the records, and
   seeds the member's directory from the result.

Option 3 needs one invariant instead of five guards: the objects that a restored record lists have identical content,
and all others are listed nowhere. The running MDS has two additions: it accepts history positions up to the restore's
term, and orphan collection skips serials below it. The price is a duration that grows with the number of objects,
which has not been measured at scale, and that the operator must name the servers that joined after the backup.

## Details that were not obvious

- The term must be known before the directory is written, but the server addresses are inside the backup. That is
  the first reason for the temporary store.
- The term is 1,024 above the highest one seen. IDs are `term<<40 | counter`, so the margin keeps them unique even if
  only a skipped server saw the last terms.
- Admission deposes a running MDS permanently, so a restore into a spare directory would have ended a healthy cluster.
  A data server now reports whether it is being probed, and the restore refuses.
- A file without mirrors reads as zeros. A file whose objects are gone therefore gets one placeholder mirror that is
  marked lost. Removing its name was rejected: a deleted file and a lost disk look the same.
- An object that the backup does not list may be a partial mirror or half a copy. It is adopted only if it equals a
  complete one, or if all the file's objects are identical and as many as the mirror count.
- Objects with a deletion record are no candidates. Otherwise a file emptied just before the backup would get its
  previous content back.
- A file whose complete mirrors are all on skipped servers lists each as a *candidate*, which is neither read nor
  overwritten. The first to be fenced is adopted, and the others leave the record without a deletion. Listing them as
  ordinary mirrors would let the repair delete newer content; listing one made the file wait for that server.
- No object records a trailing hole. The backup's size stays if the backup had verified the file and a listed object is
  at least as long as then. Otherwise a truncate is possible, and keeping the size would show zeros in place of data.
