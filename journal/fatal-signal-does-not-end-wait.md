# Some fatal signals did not end a wait on a FUSE mount

**Found by** an independent test of the clients. During an outage, `mkdir` ignored SIGQUIT, and SIGTERM after a handled signal.

**Cause.** The mount looked for a pending SIGKILL. `complete_signal` adds none for a signal that dumps core, or if the thread already has a pending signal.

**Fix.** Any pending signal counts whose default action ends the process, unless it is blocked, ignored or handled, or the thread has a tracer. It costs nothing.

**Test.** `client/fatal-signal-does-not-end-wait` failed 1 of 1 runs before, and passed 3 of 3 after.

**New bug,** found by its independent test. Process 1 of a container got `EINTR` for a signal that the kernel discards. It is now excluded (`client/discarded-signal-gives-eintr`).

**Open: a caller outside the mount's PID namespace.** `request_wait_answer` sends one INTERRUPT for the first signal of any kind, and the request names no thread.
The mount sees the same for SIGKILL and for a handled signal, which must not give `EINTR`. `client/call-is-unkillable-in-pid-namespace` is the expected failure.
