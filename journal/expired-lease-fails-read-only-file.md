# An expired lease discarded the writes to a file with mode 444

**Found by** the independent test of access control.

**Cause.** After its lease has expired, a client opens its files again. The mode denied the opener, and the second attempt, as the
mount's root, was squashed. Local clusters do not squash root, which hid that.

**Fix.** A third attempt sets the private bit `ShareAccessAsOwner`, with which the file's owner passes the check. The owner could change
the mode anyway. The first two attempts are unchanged, so only a reopen that would have failed costs a request.

Other users [keep their rights by a record](expired-opens-keep-rights.md).

**Test.** `access/expired-lease-fails-read-only-file` passed 2 runs of 2; it failed in its finder's runs at 573aadc.
