package mutation

const cachedLookupTest = "TestCachedLookupsEqualUncachedOnesAfterEachChange"

var delegationMutations = []mutation{
	{
		name:        "change a delegated directory without a recall",
		patches:     []patch{{"internal/mds/delegation/table.go", "len(conflicts) > 0", "false"}},
		testPackage: "./client", testName: cachedLookupTest,
		expectedMessage: "cached lookup differs",
	},
	{
		name:        "keep a delegation after an own change",
		patches:     []patch{{"client/delegation.go", "if len(changed) > 0 {", "if false {"}},
		testPackage: "./client", testName: cachedLookupTest,
		expectedMessage: "cached lookup differs",
	},
}
