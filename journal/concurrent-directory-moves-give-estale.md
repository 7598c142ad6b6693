# Concurrent moves of directories give `ESTALE` (reduced, still open)

**Found by** the independent test of users' work. While two hosts created, renamed and removed three directories, 17 of 12,499 calls gave `ESTALE`.

**Cause.** `__d_unalias` cannot move a dentry while a rename holds the mount's mutex. The kernel repeats `rename` only once, and `mkdir` not at all.

**Changes.** A traced call that needs only the name gets a placeholder node, which needs no move. A RENAME protects the directory that its own thread
has found, and its repetition protects none.

**New bug.** The first version gave a placeholder to each moved component of the path, so two of them always failed. Its independent test found that
(`client/two-moved-directories-give-estale`). The mount now reads the path from the caller, and only its last component gets one.

**Result.** Four calls of `rename` in 188,889 still gave `ESTALE`, in four runs. Their cause was not traced.

**Failed attempt.** The mount's own lookup can succeed on another directory that has taken the path. Repeating it until it finds the right one
gave 12 errors in 146,405 calls, and was withdrawn.

**Failed attempt.** A placeholder for every directory that has ever been moved gave no error in 243,593 calls. Without it, one `opendir` failed in 94,008.
But the kernel detaches a dentry whose name gets a placeholder. A later `mkdir` of that existing name took 0.5 s, and unmounted a file system below it.

**Test.** `history/concurrent-directory-moves-give-estale` is an expected failure.
