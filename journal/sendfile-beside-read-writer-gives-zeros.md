# `sendfile` gave zeros after a truncate beside an `O_RDWR` descriptor

**Found by** the independent test of the [fix for zeroed pages](readers-get-pages-zeroed-by-truncate.md).

**Symptom.** After another host's truncate, `sendfile` copied 4,087 zeros if its host also had an unused `O_RDWR` descriptor.

**Cause.** `dropTruncatedPage` skipped a page that a mapping could have dirtied, because its write-back would have undone the truncate.

**A reverted fix** dropped that page too, and ended write-backs during the drop at the file's size. Its independent test found that it lost mapped stores:
318 of 563 when the other host extended the file again, and another when `munmap` no longer waited for the save.
Marking the rest of the page as outdated would also lose a store that follows a concurrent extension.

**Tests.** `client/sendfile-beside-read-writer-gives-zeros` is the expected failure. `client/msync-during-truncated-page-drop-loses-store` failed 3 of 3 runs
with that fix, and passed 3 of 3 without it.

**Later.** These scripts pass since [a redesign](pushed-file-versions.md).
