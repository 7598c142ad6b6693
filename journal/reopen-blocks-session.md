# One file's reopen blocked a whole client

**Found by** the second independent check of recorded requests, as a lead.

**Symptom.** After its lease had expired, a client had a file open whose Linux writer's data servers were down. Its `mkdir` of an
unrelated name waited for them.

**Cause.** The reopen fetched the file's size, which waits in that case, and a session sends nothing else until every file is reopened.

**Fix.** The reopen fetches nothing, and assumes that the file has changed. The next read or grant of that file fetches the size.

**Wrong guess.** With a FUSE mount as the writer the size is always known, so the first script passed.

**Test.** `TestReopenOfFileWithUnknownSizeBlocksNoOtherCall` timed out in 1 run of 1 before the fix, and passed 3 of 3 with it.
