# A link to a restored file gave ENOENT

**Found by.** The independent test of the data servers' store.

**Symptom.** After an unlink and `trash restore`, `link` failed on a host that had read the file and still had it open for writing.

**Cause.** The kernel had lowered its link count to 0. The mount still knew 1, saw nothing new in the attributes, and made the kernel ignore them to keep its pages.

**Fix.** The mount lowers its count at the removal of the last name. If that removal fails, the file's pages are dropped once more than needed.

**Test.** `client/link-of-restored-file-gives-enoent`.
