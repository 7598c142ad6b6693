# A create that had taken effect gave `ENOENT`

**Found by** the second independent check of recorded requests.

**Cause.** An MDS crash lost the reply to a Go client's create by path, and another client renamed the directory. The repeated compound
failed at its LOOKUP, before the OPEN could find the record of the first attempt.

**Fix.** A compound that resumes a create skips its lookups. Other lookups pay one atomic load, or a scan of their compound while such a record exists.

**Test.** `TestInterruptedCreationSucceedsAfterItsDirectoryIsRenamed` fails at 573aadc.
