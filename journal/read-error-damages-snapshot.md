# A transient read error damaged a snapshot

Found by a code review. The first change of a file after a snapshot stores its extended attributes and its symbolic link target. A commit cannot fail, so it ignored
an error of that read, and the snapshot gave `EIO` for them from then on.

The transaction now reads them at its start, where an error fails the change. `TestTransientReadErrorLeavesTheXattrsOfASnapshot` injects the error into a table read.
It has no counterpart on real processes, because the errors that a test can cause there stop the member.

The cost is that read also for a transaction that changes nothing, until the file's first change. It was not measured.
