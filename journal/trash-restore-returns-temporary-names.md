# A trash restore returned replaced files under Linux's temporary names

**Found by.** A developer of the Linux client's renames.

**Symptom.** The restore of a directory brought replaced files back as hidden `.nfs` files.

**Cause.** Linux renames an open file before it replaces or removes it, so the trash has it under that name.

**Fix.** A name that consists of `.nfs`, the file's own inode number and a counter marks a working file.

**Cost.** A file that was deleted while open has no other entry. It used to return silently under the hidden name. Now it stays in the trash,
and the command prints its path and exits with 1 if it holds data.

**Tests.** Two cases of `TestWorkingFilesStayInTheTrash`. `TestTrashRestoreReportsTheOnlyCopyUnderATemporaryNameOfLinux` restores such a copy on real servers.
