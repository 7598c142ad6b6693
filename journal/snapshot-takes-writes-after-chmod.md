# A snapshot had the old mode with data that was written after `chmod`

Found by the independent test of rights, without a fault. `access/snapshot-exposes-data-written-after-chmod` shows it: another user read private data in the third snapshot.

## Cause

A snapshot fixes all attributes at once, and clones each open file up to seconds later.

## Fix

A `SETATTR` of the owner, mode or ACL, a removal, and a move to another directory reply only once no snapshot that is being created can take a later write (`layout.AwaitCapture`).
For a file, that is its own clone. For a directory, it is the clones of the open files below it.

The wait follows the change. A check before it would miss a snapshot that begins in between.

## Wrong guess

A directory at first waited for all clones of the creation. An independent review showed that one file on hung servers then stalled the move of an unrelated directory for 26 s: `ds/snapshot-stalls-directory-calls`.

## Rejected

Taking the permissions together with the content. That covers neither a move into a private directory nor a `chmod` of a directory, and changes the stored format.

## Cost

Nothing outside a creation. During one, a directory's `chmod` or move examines all active files, and waits for the clones below it, which is up to 30 s for a file whose mirrors are all down. Not measured.
