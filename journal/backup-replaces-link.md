# backup replaced a symbolic link

**Found by.** The second independent test of the operator's tools.

**Symptom.** `backup /dev/stdout` exited with 0, sent nothing, and replaced that link.

**Cause.** The complete backup was renamed over whatever had the name.

**Fix.** The command follows links, and refuses anything but a regular file.

**Tests.** `operator/backup-replaces-link-and-writes-nothing` failed in 1 of 1 runs before the fix, and passed 3 of 3 with
it.

**Cost.** A backup can no longer go to a pipe or a device.
