package mutation

// newQuorumMutation returns a mutation that the simulation of package quorum must catch.
func newQuorumMutation(name, fileName, original, replacement string) mutation {
	return mutation{
		name: "quorum: " + name, patches: []patch{{"internal/protocol/quorum/" + fileName, original, replacement}},
		testPackage: "./internal/protocol/quorum", testName: "TestRandomSchedulesLoseNoCommitAndServeNoOldLog", expectedMessage: "seed ",
	}
}

var quorumMutations = []mutation{
	newQuorumMutation("elect in a used term", "election.go", "e.merged.ElectionTerm >= e.term", "false"),
	newQuorumMutation("trust every voter", "election.go", "2*trustedCount > e.memberCount", "trustedCount >= 0"),
	newQuorumMutation("commit on two members alone", "commit.go", "return set.isPairQuorum(", "return isTrusted || set.isPairQuorum("),
	newQuorumMutation("retire a set with one holder", "set.go", "holderCount > 0 && s.IsWriteQuorum", "holderCount > 0 || s.IsWriteQuorum"),
}
