# A group member's write cleared a set-GID bit

**Found by.** The independent test of the file commands, the trash and quotas. That of ordinary use found it too.

**Symptom.** A write through a mount changed mode 2767 to 767, where a local disk keeps it.

**Cause.** A mount commits for all its users as nobody, who is not in the group.

**Fix.** The grant applies that rule with the writer's groups, and the commit no longer does.

**Tests.** `access/member-write-clears-set-gid` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
