# `chmod` lowered the kernel's size

**Found by** the independent attempt to break the mount's new page cache. Beside `chmod` on their host, followers of another host's log got an early end of file, and zeros.
573aadc had it too.

**Cause.** The kernel applies the size in a reply to SETATTR or LINK even after a notification. A caller that ran late undid a raise, which the mount took for certain.
The design had noted that window, and wrongly judged it too short to matter.

**Fix.** A raise waits until that caller has applied the reply: until `/proc` shows that it sleeps or has computed, or a request arrives that needs the inode's lock.
Replies that follow the start of a raise carry its size, so a loop of `chmod` cannot starve it.

**Cost.** A raise just after such a call reads `/proc`, and waits about 30 ms if the caller keeps computing, or 5 s if it is outside the mount's PID namespace.

**Tests.** `client/chmod-lowers-kernel-size` failed 1 of 1 runs before (13 early ends, 4 reads with zeros). `client/chmod-discards-locked-store` failed for its finder, and passed in one other run before the fix.
Each passed 3 of 3 runs with the fix.
