package mutation

import "slices"

// newCheckerMutation returns a mutation that a run of the checker must report with expectedMessage.
func newCheckerMutation(name, expectedMessage string, patches ...patch) mutation {
	return mutation{
		name: "checker: " + name, patches: patches,
		testPackage: "./test/checker", testName: "TestPromisesHoldUnderRandomFaults", expectedMessage: expectedMessage,
	}
}

// newStagedMutation returns the named entry of clusterMutations, for the checker's first restart to detect.
func newStagedMutation(name, expectedMessage string) mutation {
	index := slices.IndexFunc(clusterMutations, func(m mutation) bool { return m.name == name })
	staged := newCheckerMutation(name, expectedMessage, clusterMutations[index].patches...)
	staged.testName = "TestPromisesHoldInStagedRestart"
	return staged
}

// checkerMutations has only those that every measured run detected; see journal/checker.md.
var checkerMutations = []mutation{
	newCheckerMutation("repair a cleanly reclaimed file", "was reclaimed without an error, but has a", repairCleanFile),
	// Without a new epoch a truncate leaves the old data, so this one fails before any fault.
	newCheckerMutation("skip the fence", "results from no current change", skipFence...),
	newStagedMutation("admit a fenced write", "the overwritten data of"),
	newStagedMutation("copy under an open intent", "had an unreclaimed write intent"),
	newStagedMutation("reply before the layout commit is synced", "could record nothing"),
	newStagedMutation("repair before the evidence is synced", "had no durable evidence"),
	newStagedMutation("accept a stale report", "has a report for a changed mirror set, but"),
	newStagedMutation("drop a stale report", "has a report for a changed mirror set, but"),
	newStagedMutation("treat a missing reclaim as clean", "was not reclaimed, but"),
	newStagedMutation("grant over an unreclaimed intent", "had an unreclaimed write intent"),
}
