package mutation

// newCheckerMutation returns a mutation that a run of the checker must report with expectedMessage.
func newCheckerMutation(name, expectedMessage string, patches ...patch) mutation {
	return mutation{
		name: "checker: " + name, patches: patches,
		testPackage: "./test/checker", testName: "TestPromisesHoldUnderRandomFaults", expectedMessage: expectedMessage,
	}
}

// checkerMutations has only those that every measured run detected; see journal/checker.md.
var checkerMutations = []mutation{
	newCheckerMutation("repair a cleanly reclaimed file", "was reclaimed without an error, but has a", repairCleanFile),
	// Without a new epoch a truncate leaves the old data, so this one fails before any fault.
	newCheckerMutation("skip the fence", "results from no current change", skipFence...),
}
