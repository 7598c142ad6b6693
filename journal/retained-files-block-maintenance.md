# Snapshots blocked a drain, and a writer on full disks

Found by the independent tests of the operator's tools and of the data path.

- `operator/retained-mirror-count-blocks-drain`: retained content kept three mirrors, and `set-mirrors` refused its path. It now resolves a path in a snapshot to its content.
  It never changes a live file that way.
- `operator/trashed-mirror-count-blocks-drain`: the same for a file in the trash. `set-mirrors --recursive` now ends with the trash below its path. `status` still shows no path for such a file.
- `ds/full-disks-block-snapshot-writer`: another program had filled both mirrors' disks, which refused the clone that a write needs, every 50 ms without end.
  A failed clone now moves the mirrors off full servers, as the write would have. If no server has room, the writer gets `ENOSPC`.

Letting a clone use the server's reserve would not help once that is gone too. The cost is one copy of the file before the write, and was not measured.
