# The deletion of a snapshot shortened a listing

**Found by.** The independent test of the mount.

**Symptom.** `readdir` in a snapshot that was deleted meanwhile ended without an error after 697 of 3,000 entries.

**Cause.** The mount answered `ENOENT`, as for a removed directory, and libc takes that for the end. Unlike those, a snapshot's directory goes with its entries.

**Fix.** A directory whose ID is in a snapshot gives `ESTALE`, at no cost.

**Test.** `client/deleted-snapshot-shortens-listing`.
