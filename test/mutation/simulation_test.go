package mutation

// newSimulationMutation returns a mutation that the default schedules must report as a violation of invariant.
func newSimulationMutation(name, invariant string, patches ...patch) mutation {
	return mutation{
		name: "simulation: " + name, patches: patches,
		testPackage: "./test/simulation", testName: "TestRandomSchedulesKeepInvariants", expectedMessage: ": " + invariant + ": ",
	}
}

// newHostMutation is newSimulationMutation for the schedules of testName, which run the production write-back.
func newHostMutation(name, testName, invariant string, patches ...patch) mutation {
	m := newSimulationMutation(name, invariant, patches...)
	m.testName = testName
	return m
}

var simulationMutations = []mutation{
	newHostMutation("keep appends in place beside an overwrite", "TestContendingHostsKeepInvariants", "append overwrites nothing",
		repeatLateWrites, returnWithoutDraining, reserveNoGrant),
	newHostMutation("repeat a revoked write after another client's change", "TestFailingHostsKeepInvariants", "no late write", repeatLateWrites),
	newHostMutation("overlook another client's write grant", "TestFailingHostsKeepInvariants", "append overwrites nothing", ignoreOtherWriter),
	newHostMutation("reserve no grant for unfinished writes", "TestContendingHostsKeepInvariants", "no error while connected", reserveNoGrant),
	newHostMutation("cover a tail that an unavailable mirror lacks", "TestHostsKeepInvariantsWhenSourceOfTailFails", "append whole and once",
		patch{recoveryDirectory + "append.go", "isConclusive || !t.MayHaveSavedTail", "isConclusive"}),
	newHostMutation("hide the removal of a tail from its writer", "TestHostsKeepInvariantsWhenSourceOfTailFails", "no saved byte lost",
		patch{recoveryDirectory + "append.go", "t.recordRemovedTail()", ""}),
	newHostMutation("repeat no removed write", "TestHostsKeepInvariantsWhenSourceOfTailFails", "no saved byte lost",
		patch{writeBackGrantFile, "s.repeatWritesBeyond(fileSize)", ""}),
	newSimulationMutation("admit a fenced write", "no saved byte lost", admitFencedWrite),
	newSimulationMutation("admit a stalled copy", "repair order",
		patch{"internal/ds/fencing/fencing.go", "access.Mode == Copy && access.Epoch != s.MinimumEpoch", "false"}),
	newSimulationMutation("copy before the evidence is durable", "repair order",
		patch{recoveryDirectory + "plan.go", "p.durableVersion < p.version", "false"},
		patch{recoveryDirectory + "order.go", "p.durableVersion < p.version", "false"}),
	newSimulationMutation("grant during a copy", "repair order",
		patch{recoveryDirectory + "order.go", "p.round.startCopy(p.environment.Now())", "p.round.startCopy(p.environment.Now())\np.round.phase = phasePauseOver"}),
	newSimulationMutation("keep an omitted mirror complete", "no saved byte lost",
		patch{recoveryDirectory + "grant.go", "mirror.Until = f.GrantEpoch", ""}),
	newSimulationMutation("trust a restarted server", "no saved byte lost",
		patch{recoveryDirectory + "trust.go", "mirror.IsSuspect = true", ""}),
	newHostMutation("trust a restart after unrecorded flushes", "TestUnrecordedRunsKeepInvariants", "no saved byte lost",
		patch{recoveryDirectory + "witness.go", "m.LinuxWriteBoot != m.Boot", "false"}),
	newSimulationMutation("skip the comparison after a close", "identical",
		patch{recoveryDirectory + "plan.go", "!mirror.round.status.HasSameContent(status)", "false"}),
	newSimulationMutation("skip the size recovery", "size covers the data",
		patch{recoveryDirectory + "append.go", "t.effects.MinimumSize = length", ""}),
	newSimulationMutation("read from a replaced mirror", "no stale read",
		patch{recoveryDirectory + "read.go", "isCertainlyComplete(mirror) && !mirror.hasTruncate()", "mirror.Coverage == CoverageFull && !mirror.hasTruncate()"}),
	newSimulationMutation("treat a missing reclaim as clean", "verdict",
		patch{recoveryDirectory + "intent.go", "case state == holderReclaiming:", "case state <= holderReclaiming:"}),
	newSimulationMutation("never pause a writer for a repair", "repair converges",
		patch{recoveryDirectory + "plan.go", "hasRepairWork := p.Evidence != 0", "hasRepairWork := false && p.Evidence != 0"}),
	{
		name:        "simulation: use a mirror with revoked writes",
		patches:     []patch{{recoveryDirectory + "unfenced.go", "!undo.IsNeededFor(mirror.round.status)", "true"}},
		testPackage: "./test/simulation", testName: "TestRevokedWritersKeepInvariants", expectedMessage: ": no revoked write: ",
	},
	newSimulationMutation("grant a single mirror", "two copies",
		patch{recoveryDirectory + "grant.go", "if f.countDomains(selected) < MinimumMirrorCount {", "if false {"}),
	{
		name:        "count the mirrors of a layout in place of its failure domains",
		patches:     []patch{{recoveryDirectory + "grant.go", "if f.countDomains(selected) < MinimumMirrorCount {", "if len(selected) < MinimumMirrorCount {"}},
		testPackage: "./test/simulation", testName: "TestSharedFailureDomainsKeepInvariants", expectedMessage: ": failure domains: ",
	},
}
