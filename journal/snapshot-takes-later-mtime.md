# A snapshot took an mtime that was set after it began

- **Found by** the independent test of [an earlier fix](snapshot-blocks-explicit-mtime.md), which had caused it. No release has it.
- **Symptom:** a file got `touch -d` and an append while `snapshot create` waited for a second copy. The snapshot had the old content with the new times.
- **Cause:** the change of the times cloned its file only during the capture, but a snapshot takes the times of each clone until it is ready.
- **Fix:** that change clones its file throughout the creation.
- **Test:** `ds/snapshot-takes-later-mtime` failed before.
