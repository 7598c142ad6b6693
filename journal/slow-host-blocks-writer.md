# A mirror moved between two slow disks without end

- **Found by** the independent check of recorded requests.
- **Symptom:** both disks of one of two hosts were slow. A writer saved nothing for 25 s, while its file had 37 repairs.
- **Cause:** a mirror left a slow disk for any other, and the writer's next request started the next move.
- **Fix:** it leaves a slow disk only if a target is not slow.
- **Tests:** `TestMirrorStaysOnSlowDiskIfEveryTargetIsSlow`. `ds/slow-host-blocks-writer` failed 1 of 1 runs before, and passed 1 of 1 after.
