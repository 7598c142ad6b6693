package mutation

const (
	flushTimerPath   = "internal/mds/linux/flushbarrier/timer.go"
	linuxBarrierPath = "internal/mds/layout/linux_barrier.go"
)

var flushBarrierMutations = []mutation{
	{
		name:        "flush barrier: answer another host during a mark",
		patches:     []patch{{linuxBarrierPath, "return entry.Barrier.IsBlocking(client) })", "return false })"}},
		testPackage: "./test/scenarios", testName: "TestCanceledLinuxFlushDelaysOthersUntilClose", expectedMessage: "NFS4ERR_DELAY",
	},
	{
		name:        "flush barrier: forget a mark in a restart",
		patches:     []patch{{"internal/mds/linux/flushrecords/table.go", "t.leader.Submit(&batch)", ""}},
		testPackage: "./test/scenarios", testName: "TestRestartDelaysOnlyFilesWithInterruptedLinuxFlush", expectedMessage: "NFS4ERR_DELAY",
	},
	{
		name:        "flush barrier: count the time of a blocked write-back",
		patches:     []patch{{flushTimerPath, "t.extendDeadline(now.Add(min(t.deadline.Sub(t.updateTime), writeBackPeriod)))", ""}},
		testPackage: "./internal/mds/linux/flushbarrier", testName: "TestBlockedWriteBackPausesTheLastPeriod", expectedMessage: "due time after a pause",
	},
	{
		name:        "flush barrier: keep the checkpoint after a second interruption",
		patches:     []patch{{flushTimerPath, "progress < 0 || ", "t.checkpoint.Remaining == 0 || "}},
		testPackage: "./internal/mds/linux/flushbarrier", testName: "TestRestoredMarkContinuesItsTimer", expectedMessage: "a second interruption is not stored",
	},
}
