# `sendfile` gave zeros after a truncate beside an `O_RDWR` descriptor

**Found by** the independent test of the [fix for zeroed pages](readers-get-pages-zeroed-by-truncate.md).

**Symptom.** After another host's truncate, `sendfile` copied 4,087 zeros if its host also had an unused `O_RDWR` descriptor.

**Cause.** `dropTruncatedPage` skipped a page that a mapping could have dirtied, because its write-back would have undone the truncate.

**Fix.** It drops that page too, and write-backs during the drop end at the file's size. Marking the rest of the page as outdated would instead
lose a store that follows a concurrent extension.

**Test.** `client/sendfile-beside-read-writer-gives-zeros`. Half of its rounds have a dirty page, whose store must be saved without extending the file.

**Cost.** The fill waits for that write-back, for at most 100 ms.
