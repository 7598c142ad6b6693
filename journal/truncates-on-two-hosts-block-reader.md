# A local truncate deadlocked with a short READ

**Found by** an independent test of the release candidate. While another host kept shortening a file, a read and a local truncate waited for a minute or more.
The [fix for zeros beside a truncate](read-beside-truncate-gives-zeros.md) caused it.

**Cause.** `fuse_do_setattr` takes the reply's size and then drops the pages, still with the inode's lock and `FUSE_I_SIZE_UNSTABLE`. If the file has shrunk again,
a READ holds its page until the kernel's size falls. The [way out for cached writes](cached-write-after-truncate-stalls.md) required a cached writer.

**Fix.** The READ also fails with `EINTR` if the child's replies were ignored while an unconfirmed reply has a size beyond the file's.
`fallocate` and `copy_file_range` set that flag too, and were not tested.

**Cost.** The kernel retries a failed read-ahead, but the error can reach the caller, as beside a cached write. It did in none of 1,483 reads.

**Test.** `client/truncates-on-two-hosts-block-reader` failed 2 of 2 runs before, and passed 2 of 2 after, as did two runs that counted `EINTR`.
