# After a snapshot, setting an mtime waited for a clone

- **Found by** the third independent test of the core.
- **Symptom:** `touch -d` of a closed file in a tree with a snapshot waited for as long as one of two failure domains was in maintenance.
- **Cause:** every change that excludes writers first ended the sharing of the content, also one that sets no size.
- **Fix:** such a change needs no clone, because a snapshot has its own version of the inode. It still makes one during a creation, which recognizes written files by their mtime.
- **Test:** `TestExplicitModifyTimeNeedsNoCloneForASnapshot` failed before.
