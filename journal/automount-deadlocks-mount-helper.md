# The mount helper deadlocked under `x-systemd.automount`

**Found by** the independent test of the clients, with autofs in a guest: nothing was mounted after 40 s.

**Cause.** autofs blocks every access to a pending mount point, except from the automounter's process group. The helper started the mount in a new session.

**Fix.** The mount process starts its session itself, after `mount(2)`, through the new flag `--setsid`. The logger has a session of its own, so
`client/logger-exit-kills-mount` finds it by its pipe.

**Test.** `linux/automount-deadlocks-mount-helper` failed 1 of 1 runs before, and passed 1 of 1 after.
