# A direct read missed a store on Linux 6.1

**Found by** the independent test of the FUSE mount. A process stored to a mapping, and read the old byte through `O_RDWR|O_APPEND`.

**Cause.** That descriptor is direct, and before Linux 6.6 the kernel writes no page back before a direct read.

**Fix.** On those kernels, a child writes the dirty pages back first.

**Test.** `client/append-descriptor-misses-own-store`.

**Cost.** One call of a child for each such read of a cached range. The speed was not measured.
