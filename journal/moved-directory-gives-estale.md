# A directory that another host had moved gave `ESTALE`

**Found by** the independent check of recorded requests, and the independent test of users' tools.

**Cause.** A directory has one dentry. When a LOOKUP finds it under another parent, the kernel must move that dentry, and only tries
the mount's rename mutex for that. It fails during any rename between directories, the caller's own included, and so does the one repetition.

**Fix.** Before it answers the thread's next request, which the repeated call sends without a lock, the mount looks the new path up from
a child process until that succeeds. It gives up after 500 ms, because the request may hold a lock that the child needs.

**Failed attempt.** The first version tried again at every later lookup until it succeeded. The independent test of this fix reached a
mount through a bind mount, where it never did, so every path through the directory took 500 ms (`history/moved-directory-stays-slow`).
The mount now also tries as its own user, and only once for each move.

**Cost.** One process start for each directory that this host knows and another host moves to a new parent.

**Tests.** `history/second-move-of-directory-gives-estale` and `user/moved-directory-gives-estale` each passed 3 runs of 3. Both failed in their finders' runs at 573aadc.
