# Starting before a dependency exists

**Problem.** After a power loss, hosts boot in any order. Four limits made a late dependency a permanent failure.

| Limit | Now | Rejected |
|---|---|---|
| systemd allows 5 starts in 10 s | `StartLimitIntervalSec=0` | Retries in the program, which would hide a mistyped address from someone who runs it by hand |
| The disk supervisor allows 3 failures | A failure before the store is opened does not count. | No limit: a failing disk would flap. |
| An unmounted disk looks like an empty directory | No new store below an unmounted entry of `/etc/fstab` | `RequiresMountsFor`: the unit does not know the path, and systemd does not repeat a failed dependency. |
| The mount gives up after 5 s | The helper mounts anyway, and calls wait in the kernel. | A longer wait: systemd ends a helper after 90 s. Mounting later, as NFS does with `bg`: jobs could write into the bare mount point. |

SIGHUP killed a mount with its unsaved writes. Unmounting at that signal would end a host's jobs when a key reload signals every process,
so nodes ignore it until they have a handler. Other commands treat it as SIGINT.
