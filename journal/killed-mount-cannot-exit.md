# A killed mount could not exit

**Found by** the review of the manual's limits. On Linux 6.12, a read still waited 60 s after SIGKILL of its mount during an outage. On 7.3 both ended at once, which was not traced.

**Cause.** A thread of the mount slept in a notification, for the page of a READ that the mount had taken. It kept the process's descriptors open, so the kernel did not end that READ, and the guard's pipe did not end either.

**Fix.** While the lease is expired, the guard checks whether its parent has been killed. It then revokes all files, and aborts the connection through `fusectl`, which systemd mounts.

A second descriptor for the notifications would not help, because the threads share one table of descriptors.

**Test.** `client/killed-mount-cannot-exit`.

**Cost.** The guard of an idle mount reads two files in `/proc` every 250 ms.
