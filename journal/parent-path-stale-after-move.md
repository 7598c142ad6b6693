# `..` was the old parent after another host moved the working directory

**Found by** the independent test of users' tools.

**Cause.** The kernel resolves `..` from its own dentry, without a request. The mount moves that dentry only after a LOOKUP of either name.

If that directory became the parent of its old parent, paths below it gave `ELOOP` for good.

**Fix.** The permission check before `..` sends a GETATTR. The mount then checks the directory's entry in its cache, and if the parent has changed, lets a child walk the new path first.

**New bugs.** The first `ls -l` of 200 moved directories started a child for each; a walk that reaches the directory now counts as its move.
And the slower start of the new child made `user/moved-directory-gives-estale` fail once in 4 runs on a busy machine. The child now repeats its walk, and an open waits up to 5 s for it.

**Cost.** One cached lookup for each such GETATTR. After a rename within one parent, one request to the MDS, until the host uses the new name.

**Tests.** `user/parent-path-stale-after-move` and `user/former-parent-gives-eloop` failed in their one run before the fix, and pass with it.
