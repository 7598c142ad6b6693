# A failed direct write removed another host's append

**Found by** an independent test of the mount, without a fault. After a failed extending write with `O_DIRECT` or AIO, another host's append was gone, although its `fsync` succeeded.

**Cause.** `fuse_direct_IO` then calls `fuse_do_truncate` with the kernel's size, which lacks the appends that have not been pushed. The mount passed that truncate on.

**Fix.** A truncate whose caller is in a write or in `io_submit` changes nothing.

**Failed attempt.** That SETATTR has no mtime, which seemed to identify it. But `iattr_to_fattr` omits the mtime of `ftruncate` too, so that build ignored every `ftruncate`.

**Test.** `client/failed-direct-write-truncates-file` failed before.

**Cost.** One read of `/proc` for each `ftruncate`.

## Untraced callers

The two requests are equal, so an untraced caller still lost the append. But the kernel ignores an error of its own truncate, which makes a refusal safe for both.

**Fix.** It applies to an open with `O_DIRECT`, and to an uncached one whose write the mount has just refused with `EINTR`. If the caller is untraced or in io_uring, and the size is one that the kernel can have cached,
the mount takes the write grant and compares the file's size. A larger file gives `EINTR`, and the kernel gets the new size, so that a repeated `ftruncate` is recognized.
An equal size only sets the mtime, because another append could precede the truncate.

**Test.** `client/untraced-direct-write-truncates-file` failed before. Beside a loop of failing writes, 0 to 6 of 200 saved appends remained before, and all 200 afterwards, in four runs each. io_uring was not tested.

**Cost.** Such an `ftruncate` needs the write grant. Beside another host's append, it was refused 1 to 3 times before it succeeded (`client/untraced-ftruncate-gives-eintr`, an expected failure).
None was refused in 1,200 random writes, allocations and truncates of a single host.

**What remains.** An asynchronous write through an open without `O_DIRECT` has the same truncate (`client/untraced-aio-write-truncates-file`, an expected failure). By the code, so has a write after `fcntl` has set that flag.
After a bad buffer, no request precedes that truncate. Refusing it for every open would give `EINTR` to ordinary programs that empty a shared log, and C programs rarely repeat `ftruncate`.
If another host has shrunk the file, the kernel's truncate still extends it to the cached size.

The independent test of that fix found no skipped truncate among about 3,000, but two more false errors of an untraced `ftruncate` to the current size. Its write grant needs space (`client/untraced-ftruncate-needs-space`),
and its update of the mtime lacks the right of the open (`client/untraced-ftruncate-gives-eacces`). Both are open, without an attempt. The fix was kept, because the old bug removed saved appends.
