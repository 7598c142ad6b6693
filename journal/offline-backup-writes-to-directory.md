# `backup --from-directory` wrote to the member's directory

Found by the independent test of the operator's tools. After a run by root with umask 077, the member could not start: `operator/offline-backup-makes-member-unstartable`.

The command opened the log and the database as a member does, which writes a new manifest. It now opens both read-only, under a shared lock.

A first version opened the lock file for each attempt. Closing it released the POSIX lock of a member in the same process, as in the unit test, so the second attempt succeeded.

Copying the directory to `TMPDIR` would have needed no read-only mode, but as much free space as the metadata has. The fix has no cost.
