# A short pause of one server failed the creation of a snapshot

- **Found by** runs of `ds/snapshot-takes-later-mtime` whose processes were stopped at random for up to 2 s.
- **Symptom:** while `snapshot create` waited for the second copy of an open file, the server of the only copy paused. The command failed at once, and claimed to have waited for 30 s.
- **Cause:** a clone without a reachable copy asks for a new clone. After the capture has ended, none can be made, so that request became the result.
- **Fix:** such a clone waits for the server, within the creation's 30 s.
- **Test:** `TestFinalCloneWaitsForTheServerOfItsOnlyCopy` failed before. The script with a pause of 3 s failed in 2 of 2 runs before, and in none of 2 after.
- **Cost:** if that server stays offline, the command fails after 30 s instead of at once.
