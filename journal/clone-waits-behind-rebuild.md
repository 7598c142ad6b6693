# Writers waited behind a rebuild for a snapshot's clone

Found by the independent tests of repair and of the data path.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `ds/rebuild-starves-writer-after-snapshot` | An append of 5 bytes took 48 s, and now takes 3 s. | The writer waits on the source, so the clone's copy was not urgent. | An awaited clone's copy is urgent. |
| `ds/readers-keep-file-from-repair` | A small file that was being read was repaired after 161 others, and now after 22. | Each wake-up of a driver moved it to the end of the queue for a copy slot. | A slot request outlasts wake-ups. |
| `ds/snapshot-stalls-writer-under-repair` | The writer of a large file stalled for 32 to 59 s. | It waited for the clone's second copy, which also outlived a failed creation. | After 0.5 s the creation takes over that wait. A clone without snapshots ends. |
| `ds/clone-prevents-end-of-drain` | A drain never ended. | A clone landed on the server after the scan of its files. | A new clone observes its servers. |
| `ds/failed-snapshot-blocks-later-writer` | In a partition between two data servers, a write waited for the clone of a failed snapshot. | The same clone without snapshots | The same. A clone whose copies keep failing is also made again, because the next one may need none. |
| `ds/restart-beside-snapshot-purges-trash`, `ds/restart-beside-snapshot-gives-enospc` | A restart of 5 s purged the trash, or gave `ENOSPC`. | The clone omitted the offline mirror, and asked for the space of a full copy. | It requests no space while that mirror may return, and is made again when it does. |
| `ds/offline-mirror-fails-snapshot-restore` | A large file could never be restored beside an offline mirror. | The timeout of 30 s included its copy. | Progress of that copy restarts the timeout. |

The last three rows are from the second independent test of the core.

## Wrong guess

Releasing the writer from a snapshot that is being created was not enough. A repair holds the file for most of each pause, and the file then has no write intent. So the creation
took it for closed and succeeded, and the writer stalled for 59 s for the ready snapshot. The creation now also clones a file that is under repair and open for writing.

The copy that only a creation waits for was urgent at first. It filled the link, and a save took 6 s. It now skips the queue, but is throttled.

## Rejected

Releasing the writer of a closed file before the clone has two copies. The offline mirror has the content of the ready snapshot until then, and the write would give it up.

## Cost

Snapshots of a tree fail while an open file with one mirror needs over 30 s for a copy, and each attempt copies for that long.
