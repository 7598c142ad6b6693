# A lock on a lost file hung

- **Found by** an independent test of the servers under faults.
- **Symptom:** a writer died and the servers of both mirrors were declared dead. Reads gave `EIO`, but `flock --nonblock` never returned.
- **Cause:** a lock waits until a revoked writer's writes are decided, and only the choice of a source decided them.
- **Fix:** the loss of every mirror decides them too. That is stored, because a blocked file leaves memory. It also ends the writer's quota reservation.
- **Cost:** if a dead server returns after all, the size can still grow by that writer's unsaved writes.
- **Test:** `mds/lost-file-blocks-locks` failed 1 of 1 runs before, and passed 3 of 3 after.
