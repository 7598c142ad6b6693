# A local truncate deadlocked with a short READ

**Found by** an independent test of the release candidate. While another host kept shortening a file, a read and a local truncate waited for a minute or more.
The [fix for zeros beside a truncate](read-beside-truncate-gives-zeros.md) caused it.

**Cause.** `fuse_do_setattr` takes the reply's size and then drops the pages, still with the inode's lock and `FUSE_I_SIZE_UNSTABLE`. If the file has shrunk again,
a READ holds its page until the kernel's size falls. The [way out for cached writes](cached-write-after-truncate-stalls.md) required a cached writer.

**Fix.** The READ fails with `EINTR` whenever the kernel has ignored all of the child's replies although no write ended. That covers `fallocate`, which had the same deadlock.

**Failed attempt.** The first version required an unconfirmed truncate, or a FALLOCATE in progress. In 1 of 5 runs, `fallocate` then waited for the page outside its request.

**Cost.** The kernel retries a failed read-ahead, but the error can reach the caller, as beside a cached write. With the first version, it did in none of 1,483 reads.

**Tests.** Before, `client/truncates-on-two-hosts-block-reader` failed 2 of 2 runs, and the calls of `client/fallocate-beside-truncate-blocks-reader` 1 of 2.
After, they passed 4 of 4 and 6 of 8 runs with the first limit of 15 s for a call. In both failures the processes were no longer asleep; presumably the 100 replies to the child were slow on overloaded cores.
The limit is now 45 s, below the 60 s of a deadlock, and the second script passed 3 of 3 runs.
