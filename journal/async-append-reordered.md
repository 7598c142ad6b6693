# The parts of an asynchronous append were reordered

**Found by** the independent test of the clients: one 4 MiB append by AIO or `O_DIRECT` was saved with its 1 MiB parts in another order.

**Cause.** With `ASYNC_DIO` the kernel sends the parts concurrently, and each was appended when its worker got the file's write lock.

**Fix.** The mount no longer asks for `ASYNC_DIO`. Ordering the workers would have fixed the script too, but such writes also outlast the inode's lock,
on which the bounds of the kernel's size rely.

**Cost.** AIO and io_uring requests on a file run one part at a time, in the submitting call. Writes still return once the mount has copied them.

**Test.** `client/async-append-reordered` failed 1 of 1 runs without the fix, and passed 20 of 20 with it on a busy machine.
