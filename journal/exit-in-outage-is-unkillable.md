# An exiting process cannot be killed during an outage (open)

**Found by** the review of the mount's documented limits. `client/exit-in-outage-is-unkillable` is an expected failure, and passes its control.

**Cause.** `exit` closes the process's files, and FLUSH waits for their save. `prepare_signal` discards every signal for a process with `SIGNAL_GROUP_EXIT`.

**No fix exists.** The discarded SIGKILL interrupts no request and changes nothing in `/proc`, so the mount sees the same with and without it.
Answering FLUSH early in both cases would let a job exit with status 0 and unsaved output.
[Saving within each write](sync-and-munmap-return-before-save.md) passed the script, but made other writers of the file unkillable instead.
