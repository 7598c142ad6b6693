# `RWF_APPEND` to a registered descriptor overwrote an append

**Found by** a review of the open limits: the [argument that no fix exists](vector-append-is-torn.md) did not cover this case.

**Cause.** The mount could not tell the file of a registered descriptor, so it took such an entry for a plain write. That entry also made a later append of the same data ambiguous.

**Fix.** The ring's `fdinfo` lists the registered paths. The entry's flags count if its path is that of a plain descriptor of the file. Otherwise the entry is ignored.

**Still open.** A path alone does not identify a file, and older kernels list only its name. `fdinfo` lists nothing while a thread holds the ring's lock, as on 7.3 throughout a read of this mount.
The entry then looks like a completed append of the same data to another file.

**Cost.** Two listings of the caller's descriptors for each such entry whose data matches.

**Test.** `client/registered-append-overwrites` failed 2 of 2 runs before, and passed 3 of 3 after, on 7.3.

**Regression.** The independent test of this fix used 1,024 old entries and 900 descriptors. Listing those for each entry outlasted the inspection's 5 s, and the append
overwrote another. They are now listed once. `client/registered-appends-time-out-inspection` failed 3 of 3 runs before, and passed 3 of 3.
