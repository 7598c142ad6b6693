package mutation

import "fmt"

const (
	scenariosPackage = "./test/scenarios"
	recoveryPackage  = "./internal/mds/recovery"
	layoutDirectory  = "internal/mds/layout/"
)

// newRaceMutation returns a mutation that removes a rule of the numbered race in docs/test-map.md.
func newRaceMutation(raceNumber int, name, testPackage, testName, expectedMessage string, patches ...patch) mutation {
	return mutation{
		name: fmt.Sprintf("race %d: %s", raceNumber, name), patches: patches,
		testPackage: testPackage, testName: testName, expectedMessage: expectedMessage,
	}
}

var raceMutations = []mutation{
	newRaceMutation(1, "keep the minimum epoch at a write", "./internal/ds", "TestWriteWithHigherEpochFencesOlderWriters", "NFS3ERR_ACCES",
		patch{"internal/ds/fencing/fencing.go", "max(s.MinimumEpoch, epoch), Presence: Present", "s.MinimumEpoch, Presence: Present"}),
	newRaceMutation(1, "count an access error as a fault", scenariosPackage, "TestAccessErrorDoesNotCountAgainstServer", "lists the reported server",
		patch{layoutDirectory + "report.go", "{nfs4.ErrAccess, ", "{"}),
	newRaceMutation(2, "admit a stalled copy", "./internal/ds", "TestStalledCopyCannotOverwriteANewerWrite", "fenced",
		patch{"internal/ds/fencing/fencing.go", "access.Mode == Copy && access.Epoch != s.MinimumEpoch", "false"}),
	newRaceMutation(2, "accept the reply of an old copy", recoveryPackage, "TestCopyReplyWithOldEpochIsIgnored", "state after the reply",
		patch{recoveryDirectory + "repair.go", "started.Epoch != p.round.epoch", "false"},
		patch{recoveryDirectory + "repair.go", "reply.Source != source.round.status", "false"}),
	newRaceMutation(3, "refuse a commit from before a restart", scenariosPackage, "TestLayoutCommitFromBeforeRestartIsHonored", "stateid from before the restart",
		patch{layoutDirectory + "commit.go", "!layoutstate.AcceptsCommit(entry.File, client, layoutID)", "!entry.File.IsHeldBy(client) || findLayout(entry, client, args.StateID) == nil"}),
	newRaceMutation(4, "shorten the target first", "./internal/ds", "TestInterruptedCopyDoesNotShortenTarget", "length of the target",
		patch{"internal/ds/mirrorcopy/target.go", "if err := t.copyChunks(ctx);",
			"_ = t.store.SetLength(t.request.Target, t.request.Epoch, t.sourceStatus.Length)\nif err := t.copyChunks(ctx);"}),
	newRaceMutation(5, "ignore the nonce", "./internal/mds/serverregistry", "TestHistoryLacksPositionsOfDivergedLog", "another nonce",
		patch{"internal/mds/serverregistry/history.go", " && term.Nonce == position.Nonce", ""}),
	newRaceMutation(6, "truncate under the caller's layout", scenariosPackage, "TestTruncateWaitsForLayoutOfItsCaller", "caller holds a layout",
		patch{"internal/mds/layoutstate/layoutstate.go", "!file.CanSetAttributes()", "!file.CanSetAttributes() && !file.IsHeldBy(client)"}),
	newRaceMutation(7, "accept an overtaken verification", recoveryPackage, "TestVerificationIsDiscardedIfGrantIntervenes", "Not equal",
		patch{recoveryDirectory + "plan.go", "fence.Epoch != p.round.epoch || ", ""}),
	newRaceMutation(8, "ignore the minimum length", "./internal/ds", "TestShortObjectGivesAnErrorInsteadOfZeros", "NFS3ERR_IO",
		patch{"internal/ds/fencing/fencing.go", "s.Length < access.MinimumLength", "false"}),
	newRaceMutation(9, "drop the report of a refused return", scenariosPackage, "TestReportInRefusedRequestSurvivesRestart", "refused report",
		patch{layoutDirectory + "report.go", "m.recordReport(entry, client, deviceErrors)", "if isInGrace == isAnonymous { m.recordReport(entry, client, deviceErrors) }"}),
	newRaceMutation(10, "delay a commit during a repair", scenariosPackage, "TestPendingRepairBlocksGrantsButNoCommitOrReturn", "commit while a repair waits",
		patch{layoutDirectory + "commit.go", "hasGrown, err := m.recordWrite(entry.File, end, args.Length, writeTime, body)",
			"if entry.File.Evidence != 0 { return nil, nfs4.ErrDelay }\nhasGrown, err := m.recordWrite(entry.File, end, args.Length, writeTime, body)"}),
	newRaceMutation(11, "keep the change attribute", scenariosPackage, "TestChangeOfDesignatedMirrorInvalidatesReaderAndKeepsModifyTime", "change attribute after",
		patch{"internal/mds/filestate/storage.go", " || effects.IsContentChanged", ""}),
}
