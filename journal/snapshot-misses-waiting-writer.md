# A snapshot took a file for closed while its writer waited

## The end of a pause

- **Found by** a run of CI: in `ds/snapshot-stalls-writer-under-repair`, a writer stalled for 59 s, until a copy of 512 MiB had ended.
- **Cause:** a creation clones an open file whose repair has taken its layout, and recognized that by the repair's running driver. The driver exits when the pause ends.
  If the snapshot had begun by then, the writer got no grant, and the file had neither a driver nor an intent. The snapshot became ready with the file's one mirror.
- **Reproduction:** a build that sleeps for 0.4 s after `BeginSnapshot` stalled in 1 of 3 runs, and logged that state. It then took the snapshot in 4 of 8 runs without the fix, and in 0 of 8 with it. With 1.5 s none of 3 did,
  because the creation takes over the writer's own clone after 0.5 s.
- **Fix:** a pause lasts while a writer waits, unless the repair has stalled.
- **Test:** `TestPauseLastsUntilTheWaitingWriterHasItsGrant`. No script can place a creation in that window.

## Later snapshots

- **Found by** the third independent test of the core. Beside an offline mirror, a write to a closed file waited for the whole outage, if snapshots came more often than the file could be copied.
- **Cause:** a clone serves only the snapshots from before it began. Each later one shared the file again, and needed another full copy.
- **Fix:** a creation counts a file as being written while a change waits for its clone. It waits for that copy, and takes over the wait for its own.
- **Failed attempt:** looking for a queued writer, as above. It failed 3 of 10 runs, probably because a client is in no queue between two requests.
- **Not built:** giving the clone to the later snapshots. That needs proof that the file has not changed since, also after the first snapshots have been deleted.
- **Cost:** snapshots of that tree fail while such a copy needs over 30 s, as for any open file with one mirror. A clone without a target fails none.
  With a copy of about a minute, a creation succeeded in 1 s before the fix, and the writer waited 112 s. Now the creation fails after 31 s, and the writer waits 63 s (one run each).
- **Test:** `ds/later-snapshot-prolongs-wait-of-writer` failed 2 of 2 runs before, and passed 10 of 10 after.

## A writer in grace

- **Found by** the same test. After an MDS restart, a save of 7 bytes to a file under repair took 37 s.
- **Cause:** the writer's host had not reclaimed its open yet, so the creation took the file for closed.
- **Fix:** such a file counts as open while its latest writer is in grace. A creation that precedes the new term's first scan of the repair queue can still miss it, and the next write then waits for one copy.
- **Test:** `ds/restart-lets-snapshot-omit-open-file` failed before, and passed 10 of 10 runs after.
