# A failed direct write removed another host's append

**Found by** an independent test of the mount, without a fault. After a failed extending write with `O_DIRECT` or AIO, another host's append was gone, although its `fsync` succeeded.

**Cause.** `fuse_direct_IO` then calls `fuse_do_truncate` with the kernel's size, which lacks the appends that have not been pushed. The mount passed that truncate on.

**Fix.** A truncate whose caller is in a write or in `io_submit` changes nothing.

**Failed attempt.** That SETATTR has no mtime, which seemed to identify it. But `iattr_to_fattr` omits the mtime of `ftruncate` too, so that build ignored every `ftruncate`.

**Test.** `client/failed-direct-write-truncates-file` failed before.

**What remains.** The two requests are equal, so an untraced caller still loses the append (`client/untraced-direct-write-truncates-file`, an expected failure). By the code, so does io_uring.
The mount's own refusal of an untraced write is such a failure too. It could recognize the truncate that follows that refusal, which has not been tried.

**Cost.** One read of `/proc` for each `ftruncate`.
