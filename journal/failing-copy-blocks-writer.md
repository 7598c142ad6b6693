# A failing copy blocked the writer without end

**Found by** the independent test of the metadata server. A drain's target could not reach the other data servers. An append to a file with two intact
mirrors was still blocked after 60 s, a spare server stayed unused, and `status` listed no blocked repair.

**Cause.** A failed copy resets the round, which held the only count of copies. The writer's pause thus never ended, and nothing changed the plan.

**Fix.** `recovery/copyfailure.go` counts failures across rounds. A failure ends the pause, and the next copy reads from another identical mirror. After
three failures that span 5 s, the target is suspended for 30 s and another server takes its place. Without one, or with three suspended targets, `status`
names the target. The 5 s keep a burst of immediate errors, such as those of a key rotation, from discarding a target.

One of 60,000 further simulated schedules found a fault of the first version: nothing woke an open file at the end of a suspension, except the scan of the queue.
Its trace showed a second one. When the healing of the best source was given up, an intact mirror took its place even if that could be an old disk.
`TestOpenFileResumesRepairAfterSuspension` and `TestFailedHealingSelectsNoMirrorThatMayBeOld` fail without the two corrections.
Seed 23337 then found that a healing which a full server had refused was not repeated once it had space. A change of any server now repeats it.

**Cost.** The writer still waits for each failing copy, which takes up to 5 s. An idle file whose only possible target was suspended is retried
by the next scan of the queue, within a minute, where it was retried every 50 ms.

**Tests.** `mds/failing-copy-blocks-writer` failed 1 of 1 runs at 573aadc. It passes 1 of 1, and the append takes 5 s. `recovery/copyfailure_test.go`
covers the change of source and target, and the blocker.
