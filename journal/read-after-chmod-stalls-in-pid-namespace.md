# A read after `chmod` waited 5 s on a mount in its own PID namespace

**Found by** the independent test of the [fix for a lowered size](chmod-lowers-kernel-size.md), which causes it.

**Cause, by reading.** Before it raises the kernel's size, the mount waits until the caller of the latest SETATTR has consumed its reply.
A caller outside its PID namespace has the thread ID 0, whose state it cannot read, so only the limit of 5 s ends the wait.

**Fix.** A child of the mount sends a SETATTR of its own. That needs the inode's lock, which the earlier caller holds until it has applied its reply.

**Test.** In `client/read-after-chmod-stalls-in-pid-namespace`, the longest read took 5.02 s before and 0.06 s after.

**Cost.** A child process and one more SETATTR in that case.
