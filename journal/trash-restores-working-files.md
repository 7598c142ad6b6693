# A restore from the trash brought back journals and locks

**Found by.** The independent test of ordinary use.

**Symptom.** Restoring a directory to get one output back also restored `samples.db-journal`, and SQLite rolled back 1,000
committed rows of a database that was never deleted.

**Cause.** The selection used only the time of each deletion.

**Fix.** `undelete/workingfile.go` holds back and lists each file that shows the signs of a working file: it is removed right
after a write, an older file beside it is written meanwhile, or it is named after a file that is in use. Inode numbers give
the order of creation. The command fails if such a file holds data, and `--all` or the file's own path restores it. It needs
no change of a stored format.

**Rejected.** The identity of the deleting process would be exact, but NFS does not carry it. Never adding a name to an
existing directory would refuse the most common restore. Ending a series at every write would split an `rm -r` of a running
job's tree. Without the order of creation, `echo >a; echo >b; rm a` looks exactly like a commit.

**Limit.** The signs are evidence, not proof. A journal with an unrelated name returns if its database was deleted within 3 s of the
commit and not written in between. No rule can tell that from an `rm -r` during the transaction, after which the journal must return:
the server receives the same requests (`user/trash-restores-journal-of-deleted-database`, an expected failure). A wrongly held file is always listed.

**Tried and undone.** A rule held back a file that had just been written, if an older file beside it was written next and removed after it. That script passed. But the independent test of the rule showed
that a job's last outputs beside its log have the same order: of four files, only the log returned. That is plain use, and worse than the bug.

**Cost.** One listing of each directory that receives files, which is held in memory.

**Tests.** `user/trash-restore-rolls-back-sqlite` failed in 1 of 1 runs before the fix, and passed 3 of 3 with it.
`TestWorkingFilesStayInTheTrash` has a case for each sign, and three that show none.

The first version let an idle journal return if its database was written again later, so that outputs beside a growing log would return
too. The two cases send the same requests, so both are now held back and listed. That costs a second command for such outputs.
`user/trash-restores-unrelated-journal` failed before that change, and passed 3 of 3 runs with it.

The independent test of this fix paused the data servers for 4 s in a commit, which put the journal's removal outside the window of
3 s. A file that is named after another now has a window of 10 minutes: `access/trash-restore-undoes-slow-commit`.

The independent test of the rule for deleted neighbors showed that an older log could hide the data file from it. The search now
covers every file that was written in those 3 s: `access/trash-restores-journal-beside-deleted-log`.
