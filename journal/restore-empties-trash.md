# A metadata restore emptied the trash

**Found by.** The list of the project's promises, as a conflict with that of the trash.

**Symptom.** Files that were in the trash at the backup survived only as orphan objects without a name.

**Cause.** Such a file may have been restored and used since the backup, so its expiry must not delete its objects.

**Fix.** The entries stay, except those whose data is gone. The file's record has `OutlivesDeletion` until it is restored
from the trash, and its destruction then leaves orphans. The field is part of version 6 of the keyed records.

**Limit.** A mirror that a repair has made after the restore is an ordinary object, and is collected with the file.

**Tests.** `TestRestoreKeepsDataOfFileThatLeftTheTrashAfterBackup`, which required an empty trash, now restores one file and
still requires the orphans of the other.

The first version reported a changed file in the trash without a path, which the independent test of the fix found:
`operator/restore-reports-file-without-path`.

**Cost.** The space of such files returns only with `orphans delete`.
