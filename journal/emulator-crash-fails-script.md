# A crash of QEMU failed a FUSE script

**Found by.** The project's CI, once, in `client/follower-reads-cached-append-on-linux-6-1`.

**Symptom.** `run-guest` reported QEMU's exit status 139, a SIGSEGV, and the script had no result.

**Cause.** The fault is in QEMU 7.2. No core was saved, so it was not traced. The Linux NFS harnesses repeat such a boot, and that of the FUSE scripts did not.

**Fix.** A script whose last line reports that status runs once more. The crash itself remains. Single-threaded emulation was not tried: it would
remove the parallelism that the scripts' races need.

**Cost.** None.

**Tests.** `TestOnlySegmentationFaultOfQEMUShowsAnEmulatorFault` has the pattern. With a SIGSEGV sent to its QEMU, the script failed its test
without the fix, and ran again with it.
