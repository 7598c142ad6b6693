# A requested move was dropped while its only target was offline

- **Found by** [an intermittent test](paused-writer-test-waits-for-wrong-fence.md).
- **Symptom:** `move-mirror` succeeded, and the file ended clean on its old servers.
- **Cause:** the repair canceled the move as soon as no online server could take the mirror.
- **Fix:** it waits for a server that is expected back, if the file has all its copies meanwhile. `status` lists the blocked repair, and writers continue.
- **Cost:** `wait` does not return until that server is online or dead.
- **Test:** `TestMoveWaitsForItsOnlyTargetUntilThatIsDead`.
