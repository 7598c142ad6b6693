# The documented Linux mount lost closed files

- **Found by** the independent test of the Linux client. A data server was killed during a `close` that succeeded, and the host then died.
  The file held 0 or 17 of 32 MiB.
- **Cause:** the manual had dropped the option `sync`. Marks make other hosts wait, but [no server can save pages that Linux never sent](linux-close.md#what-no-server-can-do).
- **Fix:** the mount line and the fstab entry have `sync` again. Its [cost](linux-close.md#cost-of-sync) is in the manual.
- **Tests:** the script `linux/close-succeeds-with-unsaved-data` takes its options from the manual. `linux/close-without-sync-loses-data`
  runs it without `sync`, as an expected failure.
  The first passed 3 of 3 runs, and the second lost the whole file in its only run.
