package mutation

import "slices"

const (
	promisesPackage   = "./test/promises"
	recoveryDirectory = "internal/mds/recovery/"
)

var (
	replyWithoutSync = patch{"internal/mds/nfsserver/durability.go", "c.leader.RunAfterDurable(finish)", "finish(nil)"}
	admitFencedWrite = patch{"internal/ds/fencing/fencing.go", "access.Mode == Write && access.Epoch < s.MinimumEpoch", "false"}
	repairCleanFile  = patch{recoveryDirectory + "intent.go", "q.holder.state = holderReclaimed", "q.revokeIntent(EvidenceMissingReclaim)"}
	// These two are no faults. A mutant that stalls would otherwise miss the test's observation, or step down for lack of a quorum before it acts.
	lengthenObservation     = patch{"test/promises/helpers_test.go", "observationPeriod = 2 * time.Second", "observationPeriod = 15 * time.Second"}
	lengthenElectionTimeout = patch{"internal/mds/metastore/node.go", "electionTicks = 24", "electionTicks = 600"}
	// A fence at the writer's own epoch excludes nobody, yet the data servers accept the copy.
	skipFence = []patch{
		{recoveryDirectory + "plan.go", "p.round.epoch = p.environment.AllocateEpoch()", "p.round.epoch = p.GrantEpoch"},
		{recoveryDirectory + "order.go", "planned.Epoch <= p.GrantEpoch", "false"},
	}
)

var mutations = slices.Concat(clusterMutations, cacheMutations, flushBarrierMutations, writeBackMutations, raceMutations, quorumMutations, tlsMutations, simulationMutations, checkerMutations)

// Where production code checks a rule twice, a mutation removes both checks.
var clusterMutations = []mutation{
	{
		name:        "skip the fence",
		patches:     skipFence,
		testPackage: promisesPackage, testName: "TestP2CopyWaitsForFence",
		expectedMessage: "old filehandle is not fenced",
	},
	{
		name:        "admit a fenced write",
		patches:     []patch{admitFencedWrite},
		testPackage: promisesPackage, testName: "TestPausedWriterResumedAfterRepairChangesNoMirror",
		expectedMessage: "old filehandle is not fenced",
	},
	{
		name: "copy under an open intent",
		patches: []patch{
			{recoveryDirectory + "plan.go", "p.HasIntent() && !p.grants.holder.isRevoked()", "p.HasIntent() && !p.grants.holder.isRevoked() && p.Evidence == 0"},
			{recoveryDirectory + "repair.go", "p.HasIntent() && !p.grants.releaseRevokedIntent()", "false"},
			{recoveryDirectory + "order.go", "if p.HasIntent() {", "if false {"},
			lengthenObservation,
		},
		testPackage: promisesPackage, testName: "TestP2CopyWaitsForWriteIntent",
		expectedMessage: "copy started under an open write intent",
	},
	{
		name:        "reply before the evidence is synced",
		patches:     []patch{replyWithoutSync, replyWithoutWitnesses, lengthenObservation, lengthenElectionTimeout},
		testPackage: promisesPackage, testName: "TestP2ReplyAndRepairWaitForDurableEvidence",
		expectedMessage: "report acknowledged before its evidence was durable",
	},
	{
		name:        "repair before the evidence is synced",
		patches:     []patch{{"internal/mds/repair/driver.go", "err = d.Leader.WaitDurable(d.ctx)", ""}, lengthenObservation, lengthenElectionTimeout},
		testPackage: promisesPackage, testName: "TestP2ReplyAndRepairWaitForDurableEvidence",
		expectedMessage: "repair started before its evidence was durable",
	},
	{
		name:        "reply before the layout commit is synced",
		patches:     []patch{replyWithoutSync, replyWithoutWitnesses, lengthenObservation, lengthenElectionTimeout},
		testPackage: promisesPackage, testName: "TestP1SyncWaitsForDurableLayoutCommit",
		expectedMessage: "Sync ended before its layout commit was durable",
	},
	{
		name: "accept a stale report",
		patches: []patch{{recoveryDirectory + "intent.go", "if !isCurrent {",
			"stores = slices.DeleteFunc(stores, func(s object.StoreID) bool { return q.findMirrorOnStore(s) == nil })\nif !isCurrent && false {"}},
		testPackage: promisesPackage, testName: "TestF3StaleReportIsRejectedAndFileIsRepaired",
		expectedMessage: "stale report selected the source",
	},
	{
		name:        "drop a stale report",
		patches:     []patch{{recoveryDirectory + "intent.go", "q.trust.addEvidence(EvidenceStaleReport, 0)", ""}},
		testPackage: promisesPackage, testName: "TestF3StaleReportIsRejectedAndFileIsRepaired",
		expectedMessage: "stale report caused no repair",
	},
	{
		name: "treat a missing reclaim as clean",
		patches: []patch{{recoveryDirectory + "intent.go", "func (q *grantQueue) revokeIntent(reason Evidence) {",
			"func (q *grantQueue) revokeIntent(reason Evidence) {\nif reason == EvidenceMissingReclaim { q.releaseIntent(); return }"}},
		testPackage: promisesPackage, testName: "TestP3SuspectFileIsRepaired",
		expectedMessage: "was not repaired",
	},
	{
		name:        "repair a cleanly reclaimed file",
		patches:     []patch{repairCleanFile},
		testPackage: promisesPackage, testName: "TestP3CleanReclaimIsLeftAlone",
		expectedMessage: "was not left alone",
	},
	{
		// A Go client also reclaims its layout, so repairCleanFile changes its verdict only if that reclaim fails.
		name:        "repair a file with a reclaimed layout",
		patches:     []patch{{recoveryDirectory + "intent.go", "case state == holderReclaimingLayout:\n\t\tq.holder.state = holderActive", "case state == holderReclaimingLayout:\n\t\tq.revokeIntent(EvidenceMissingReclaim)"}},
		testPackage: promisesPackage, testName: "TestF1ReclaimStormDropsAndMisfilesNothing",
		expectedMessage: "was not left alone",
	},
	{
		name:        "publish a mirror without comparing it",
		patches:     []patch{{recoveryDirectory + "repair.go", "mirror.round.status.HasSameContent(source.round.status)", "true"}},
		testPackage: promisesPackage, testName: "TestP4MirrorsAreIdenticalAfterRepair",
		expectedMessage: " differ: length",
	},
	{
		name:        "ignore the epoch of a late commit",
		patches:     []patch{{layoutDirectory + "latecommit.go", "last.Epoch != 0 && last.Epoch < epoch", "false"}},
		testPackage: scenariosPackage, testName: "TestLateCommitUndoesOnlyAttributesThatPrecedeItsWrite",
		expectedMessage: "Not equal",
	},
	{
		name:        "ignore the progress of a copy",
		patches:     []patch{{recoveryDirectory + "prefix.go", "return prefix.Length", "return 0"}},
		testPackage: scenariosPackage, testName: "TestCopyIntoFormerMirrorSurvivesLossOfCompleteMirrors",
		expectedMessage: "input/output error",
	},
	{
		name:        "clone undecided writes",
		patches:     []patch{{recoveryDirectory + "clone.go", "len(sources) == 0 || t.HasUndecidedWrites ||", "len(sources) == 0 ||"}},
		testPackage: "./" + recoveryDirectory, testName: "TestCloneWaitsUntilTheWritesOfARevokedWriterAreDecided",
		expectedMessage: "in chain",
	},
	{
		name:        "clone before a truncate has reached every mirror",
		patches:     []patch{{recoveryDirectory + "clone.go", "return mirror.hasTruncate() && t.Evidence == 0", "return false"}},
		testPackage: "./" + recoveryDirectory, testName: "TestCloneWaitsUntilATruncateHasReachedEveryMirror",
		expectedMessage: "in chain",
	},
	{
		name:        "clone an unfenced mirror",
		patches:     []patch{{recoveryDirectory + "clone.go", "slices.DeleteFunc(t.selectWitnessedMirrors(), (*Mirror).hasUnfencedState)", "t.selectWitnessedMirrors()"}},
		testPackage: "./" + recoveryDirectory, testName: "TestCloneOmitsAMirrorThatARevokedWriterCouldReach",
		expectedMessage: "Not equal",
	},
	{
		name: "grant over an unreclaimed intent",
		patches: []patch{{recoveryDirectory + "recall.go",
			"return Action{Blocker: Blocker{Cause: BlockedByGrace, Client: q.Intent.Client}}", "q.holder.revoke()"}, lengthenObservation},
		testPackage: promisesPackage, testName: "TestP5LayoutWaitsForReclaimOfPreviousWriter",
		expectedMessage: "layout granted over an unreclaimed write intent",
	},
}
