# One target that could reach no source delayed a rebuild for minutes

- **Found by** the independent check of recorded requests.
- **Symptom:** 40 s after a server was declared dead, 201 of its 600 files had one copy. Two other spare servers were idle.
- **Cause:** a file leaves a target after three failed copies. Each took a timeout of 5 s in one of the target's 8 slots.
- **Fix:** after two timeouts in a row between two servers, only one copy at a time tries that route, and the others fail at once.
  All their files thus leave the target together. A copy that a client waits for is always tried.
- **Cost:** after two such timeouts from overload, files can change their target without need.
- **Tests:** `TestRouteWithRepeatedTimeoutsRunsOneCopyUntilThatSucceeds`. `mds/failing-target-slows-rebuild` failed 1 of 1 runs before,
  and took 25 s in its one run after.
