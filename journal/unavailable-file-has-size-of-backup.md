# An unavailable file had the size of the backup

**Found by.** The developer of the [fix for partial mirrors](restore-adopts-partial-mirror.md), whose script failed with that fix too.

**Symptom.** A file grew after the backup, and the restore skipped its servers. A `cat` that started before they returned
gave 4 of its 8 bytes, without an error.

**Cause.** Reads waited for a candidate mirror, but GETATTR answered with the size in the backup.

**Fix.** `IsSavedSizeUnknown` also holds while a candidate's server has not been declared dead, and such a file's entry stays in memory.

**Cost.** `stat` of such a file waits until a server returns or all are declared dead. The restore's steps therefore declare the
servers that are gone dead before the files are handled.

**Test.** `operator/unavailable-file-has-size-of-backup` failed in 2 of 2 runs without the fix. It passes with it, and with `CONTROL=1`.
