package mutation

import "slices"

// newCheckerMutation returns a mutation that the staged restart of the checker must report with expectedMessage.
// A mutant can break several promises, so no other violation ends the run.
func newCheckerMutation(name, expectedMessage string, patches ...patch) mutation {
	return mutation{
		name: "checker: " + name, patches: patches,
		testPackage: "./test/checker", testName: "TestPromisesHoldInStagedRestart", expectedMessage: expectedMessage,
		// A starved mutant can miss the checker's observation of 300 ms, which must end before a leader without a quorum
		// steps down. The restart is then staged again.
		testFlags: []string{"-count=5", "-failfast", "-expected-violation=" + expectedMessage},
	}
}

// newStagedMutation is newCheckerMutation for the named entry of clusterMutations.
func newStagedMutation(name, expectedMessage string) mutation {
	index := slices.IndexFunc(clusterMutations, func(m mutation) bool { return m.name == name })
	return newCheckerMutation(name, expectedMessage, clusterMutations[index].patches...)
}

// newClientMutation returns a mutation that the checker must report with client faults alone.
func newClientMutation(name, expectedMessage string, patches ...patch) mutation {
	m := newCheckerMutation(name, expectedMessage, patches...)
	m.testName = "TestPromisesHoldUnderClientFaults"
	// A run ends at the expected violation, usually within 20 s.
	m.testFlags = []string{"-client-fault-duration=6m", "-expected-violation=" + expectedMessage}
	return m
}

var (
	// The wait for the witnesses also holds a reply, if the quorum is lost before they have an earlier entry.
	replyWithoutWitnesses = patch{"internal/mds/nfsserver/compound.go", "c.logWitnesses.RunAfterWitnessed(true, c.sendHeldReply)", "c.sendHeldReply(nil)"}

	// The client may reclaim its layout or only its open. Evidence without a revocation fails none of its calls.
	suspectReclaimedFile = patch{recoveryDirectory + "intent.go", "switch state := q.holder.state; {",
		"if q.holder.state == holderReclaiming || q.holder.state == holderReclaimingLayout { q.trust.addEvidence(EvidenceMissingReclaim, 0) }\nswitch state := q.holder.state; {"}

	keepAppendsBesideOverwrite = patch{writeBackGrantFile, "return DataLost",
		"if !wasTruncated && slices.ContainsFunc(unwritten, func(r record) bool { return r.isAppend }) { return Kept }\nreturn DataLost"}
	inventReportInReclaim = []patch{
		{"internal/clientcore/fsclient/recovery.go", "func collectOpenReclaims(s *fileState, tasks *taskList) {",
			"func collectOpenReclaims(s *fileState, tasks *taskList) {\nif s.layouts.write != nil && len(s.reports) == 0 { s.reportFailures(s.layouts.write, invented) }"},
		{"internal/clientcore/fsclient/report.go", "func getFailures(", "var invented = []mirrorio.Failure{{Operation: mirrorio.OperationWrite, Length: 1, Err: nfs3.ErrIO}}\nfunc getFailures("},
	}
)

// writeHistoryMessage occurs only in the history of wrong content or a wrong size.
const writeHistoryMessage = "saved: true, returned at"

// checkerMutations has only those that every measured run detected; see journal/checker.md.
var checkerMutations = []mutation{
	newCheckerMutation("repair a cleanly reclaimed file", "was reclaimed without an error, but has a", suspectReclaimedFile),
	// Without a new epoch a truncate leaves the old data, so this one fails before any fault.
	newCheckerMutation("skip the fence", "results from no current change", skipFence...),
	newClientMutation("keep appends in place beside an overwrite", "in /check/cutoff_log", keepAppendsBesideOverwrite),
	newClientMutation("repeat a revoked write after another client's change", writeHistoryMessage, repeatLateWrites),
	newClientMutation("overlook another client's write grant", writeHistoryMessage, ignoreOtherWriter),
	newCheckerMutation("invent an error report", "but every call to that server since", inventReportInReclaim...),
	{
		name: "benchmark: invent an error report", patches: inventReportInReclaim,
		testPackage: "./internal/testing/bench", testName: "TestRestartRepairsExactlyTheFaultyFiles", expectedMessage: "false_report_count is",
	},
	newStagedMutation("admit a fenced write", "the overwritten data of"),
	newStagedMutation("copy under an open intent", "had an unreclaimed write intent"),
	newStagedMutation("reply before the layout commit is synced", "could record nothing"),
	newStagedMutation("repair before the evidence is synced", "had no durable evidence"),
	newStagedMutation("accept a stale report", "has a report for a changed mirror set, but"),
	newStagedMutation("drop a stale report", "has a report for a changed mirror set, but"),
	newStagedMutation("treat a missing reclaim as clean", "was not reclaimed, but"),
	newStagedMutation("grant over an unreclaimed intent", "had an unreclaimed write intent"),
}
