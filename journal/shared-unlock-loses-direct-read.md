# A reader's unlock lost a direct read into a mapping

**Found by** the independent test of the lock fixes. No release had this regression.

**Symptom.** A job read a local file with `O_DIRECT` into a shared mapping, while another process took and released a shared lock.
In 4 runs of 5, up to 93 synced pages lacked their data. A SQLite query with `mmap_size` on an unchanged database also took 800 ms instead of 64 ms, on a loaded machine.

**Cause.** The fix for [mapped stores under a shared lock](shared-unlock-skips-mapped-stores.md) wrote pages back at every unlock,
which drops the file's cached pages while the host has it open with `O_RDWR`.

**Fix.** That fix is reverted. Limiting it to locks through `O_RDWR` descriptors was rejected, because SQLite's readers use those.

**Test.** `client/shared-unlock-loses-direct-read`. Its failure without the fix depends on a race.

**Cost.** The earlier bug is open again.
