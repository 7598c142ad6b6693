# A mount died after its logger had exited

**Found by** the independent test of the clients. The mount helper pipes the log to `logger`. Without that reader, the mount's next message ended it with SIGPIPE, and its unsaved writes were lost.

**Fix.** `mirrorfs mount` ignores SIGPIPE. Its later messages are lost.

**Test.** `client/logger-exit-kills-mount` failed 1 of 1 runs without the fix, and passed 3 of 3 with it.
