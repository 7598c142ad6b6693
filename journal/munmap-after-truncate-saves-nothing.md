# `munmap` saved nothing after another process's truncate

**Found by** the independent test of the FUSE mount. A worker closed its descriptor, stored, unmapped and exited after its parent's `ftruncate`. Another host read the old bytes.

**Cause.** The truncate showed that a descriptor was open, so the mount left the save to its `close`. That descriptor was the parent's.

**Fix.** After the first `close` of an open, each write-back saves its pages.

**Test.** `client/munmap-after-truncate-saves-nothing`.

**Cost.** Such write-backs each wait for a commit. The speed was not measured.
