# A late reply zeroed bytes that were appended after a truncate

**Found by.** CI under load, in which `client/read-only-mount-keeps-size-after-truncate` failed once.

**Symptom.** Just after another host had emptied a log, FUSE readers got its first records and then zeros up to the end of the page. The
stored data was right.

**Cause.** `fuse_change_attributes` sets a smaller size, and later zeroes the rest of the last page. The mount saw that size, raised it for
the next append and filled the page, while the thread with the reply was preempted or waited for the page. Raises waited only for the
mount's own children.

**Fix.** Every reply with attributes that can lower the size of a file with a reader is watched. A raise by a notification waits until its
thread has run on or sleeps for something other than a page. All such replies pass through `fillAttributes`. Beside a local appender,
`prepareReply` already voids them.

**Cost.** After another host's truncate, the next raise can wait for about 30 ms of a busy reader's processor time, and for at most 2 s.
Each reply takes one more lookup in a map.

**Tests.** The former script failed in 1 of 128 further runs under load. It now has three times the readers, and counts zeros in every read.
With shorter pauses and 14 runs at a time on 8 cores, 11 of 28 runs had zeros without the fix, and 0 of 28 with it. Without truncates, 0 of
8 had any.

**The fix was incomplete.** The committed script then got zeros in 9 of 48 runs, 12 at a time beside the whole test suite: 1 to 7 reads in about
310 truncates. [Three more causes](readers-get-pages-zeroed-by-truncate.md) are fixed, and that entry lists what remains.
