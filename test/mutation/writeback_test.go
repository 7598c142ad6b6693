package mutation

const writeBackGrantFile = "internal/clientcore/writeback/grant.go"

var (
	// repeatLateWrites repeats in place a log that has an overwrite or that a truncate has followed.
	repeatLateWrites = patch{writeBackGrantFile, "return DataLost", "return Kept"}
	// With returnWithoutDraining and reserveNoGrant, another writer intervenes without any fault.
	returnWithoutDraining = patch{writeBackGrantFile, "s.phase = phaseDraining", "s.phase = phaseStopped"}
	reserveNoGrant        = patch{writeBackGrantFile, "return s.CountUnfinishedBytes() > 0", "return false"}
	ignoreOtherWriter     = patch{writeBackGrantFile, "epochs.OtherWriter > s.epoch", "false"}
)

var writeBackMutations = []mutation{
	{
		name:        "keep appends in place beside an overwrite",
		patches:     []patch{repeatLateWrites, returnWithoutDraining, reserveNoGrant},
		testPackage: scenariosPackage, testName: "TestAppendsSurviveAnotherClientsHeaderUpdates",
		expectedMessage: "records of the",
	},
	{
		name:        "repeat a revoked write after another client's change",
		patches:     []patch{repeatLateWrites},
		testPackage: scenariosPackage, testName: "TestRevokedWriterDoesNotChangeTheOutputOfItsRetry",
		expectedMessage: "NEW1old2NEW3",
	},
	{
		name:        "overlook another client's write grant",
		patches:     []patch{ignoreOtherWriter},
		testPackage: scenariosPackage, testName: "TestSavedAppendsSurviveTwoRevocations",
		expectedMessage: "-YYYYYYY",
	},
	{
		name:        "skip the confirmation of a read after the end of the lease",
		patches:     []patch{{"internal/clientcore/fsclient/readconfirmation.go", "if current.isWritable ||", "if true ||"}},
		testPackage: scenariosPackage, testName: "TestReadReturnsNoWriteOfARevokedWriter/lease_ends_unnoticed",
		expectedMessage: "later",
	},
}
