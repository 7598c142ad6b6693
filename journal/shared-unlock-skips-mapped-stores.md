# Releasing a shared lock saved no mapped stores

**Found by** the independent test of the clients: a worker stored through a mapping under a shared lock. The next exclusive holder read old bytes,
and the late write-back undid its write.

**Cause.** The mount wrote mapped pages back only for an owner that had taken a write lock.

**Fix.** It does so for every owner.

**Test.** `client/shared-unlock-skips-mapped-stores` fails without the fix.

**Cost.** A shared unlock drops the file's cached pages if the host has it open with `O_RDWR`, so it too can cause the known loss of an untraced
direct read into a mapping. A read transaction of SQLite in WAL mode took 24.8 and 31.0 ms, against 24.7 and 31.4 ms in concurrent runs
without the fix, on a loaded machine.
