# A guest's panic at boot failed a FUSE script

**Found by** CI, in `client/concurrent-calls-on-linux-6-12`.

**Cause.** The guest kernel hit an `int3` 3.3 s into its boot, before any module was loaded. QEMU's multithreaded emulation causes that
while a kernel patches its code. The other guest harnesses repeat such a boot, and that of the FUSE scripts did not.

**Fix.** It repeats the boot if the console shows that panic and the test's program has not started. The panic itself remains.

**Not explained.** `client/shared-mapping-gives-enodev` once timed out after 600 s without output, at 892ac54. It then passed 20 of 20 runs.
Its console was empty, as it is after a normal boot, and the harness discarded the mounts' logs. So a frozen emulator and a blocked request looked the same.
A timeout now prints the guest's stage, the kernel function of each thread, and the mounts' logs and goroutines. A program that only sleeps confirmed that output.
