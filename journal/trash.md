# The trash

| Design | Result |
|---|---|
| Rename into a hidden directory | `rm -r` removes bottom-up, so the tree would have to be rebuilt there. Every removal would lock one directory. |
| Entries keyed by the parent's inode number | Follows later renames, but a restored directory needs its old number, which clients have marked stale. |
| Entries keyed by path and time, written in the removal's batch | Chosen. A listing or a restore is one range scan with parents first. A cluster without a retention pays one atomic load. |

What the first design missed:

- `rm -r` sets each directory's mtime before it removes it. Each entry therefore records its parent's earlier mtime, and a restore takes the first.
- Restoring everything below a path would bring back `index.lock` and SQLite journals from days ago. The default is one series of deletions.
  A journal that was removed within a minute before the `rm -r` still returns: the MDS cannot tell the two programs apart.
- A file that left its quota at the unlink could grow without a limit while it stayed open. It leaves at the last close.
- Purging the globally oldest files empties the whole trash if one server is nearly full of live data. Only files on that server are purged,
  until a writer really finds no space.
- During grace no unlinked file is destroyed, so a purge would see no effect and continue. The collector starts after grace.
- After a metadata restore, a file that had been undeleted since the backup would have expired. The restore now turns the trash into orphan objects.

One run each on the Go source tree (12,802 entries), three members, at a load average of 100:

| Command | Seconds |
|---|---|
| `rm -r` without and with a retention | 9.7 and 11.0 |
| `trash list`, `trash restore` | 0.16, 4.5 |
| `cp -a`, and `cp -au` with nothing to copy | 5.9, 4.7 |
| `ok-to-stop` of one of six data servers | 0.06 |

A restore waits for one commit for each directory, and an update makes one request for each file. Neither has been tuned.
