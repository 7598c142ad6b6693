package simulation

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	scheduleCount = flag.Uint64("schedules", 4000, "number of schedules in TestRandomSchedulesKeepInvariants")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of its first schedule")
	replaySeed    = flag.Uint64("seed", 0, "seed whose trace TestReplaySeed prints")
	isolates      = flag.Bool("isolate", false, "whether TestReplaySeed replays a schedule of TestRevokedWritersKeepInvariants")
	losesSource   = flag.Bool("lose-source", false, "whether it replays one of TestHostsKeepInvariantsWhenSourceOfTailFails")
	sharesDomains = flag.Bool("share-domains", false, "whether it replays one of TestSharedFailureDomainsKeepInvariants")
	hasClones     = flag.Bool("clone", false, "whether it replays one of TestClonesKeepInvariants")
	workload      = flag.Int("workload", 0, "Workload of TestReplaySeed")
	crashSync     = flag.Int("crash-sync", 0, "sync of the log at which TestReplaySeed crashes the metadata server")
)

// requiredCounters must all be reached by the default set of schedules.
var requiredCounters = []string{
	"accepted reports", "blocked by a recall", "blocked by a server", "blocked by grace", "blocked without a source",
	"blocked without a target", "checked extra mirrors", "checked reads", "clean reclaims", "completed repairs", "composite sources",
	"copies cut short by their budget", "copies that outlive their metadata server", "copies: damaged_blocks",
	"copies: differences", "copies: written_ranges", "corruptions", "crashes that lose a log suffix",
	"dead verdicts on intact stores", "detected rollbacks", "duplicated messages", "evidence: mirrors differ",
	"evidence: recall timeout", "expired grace periods", "fenced writes", "hidden rollbacks", "lost reports", "lost writers",
	"missing reclaims", "partial mirrors", "recorded flushes", "recovered sizes", "refused copy steps", "saved writes", "stale reports",
	"store crashes that lose unsynced changes", "truncates", "wipes", "withheld attributes",
}

func TestMain(m *testing.M) {
	// The live heap is tiny, so the default pacing would collect almost continuously.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(256 << 20)
	m.Run()
}

// runSchedules runs count schedules on all cores, and reports the first few failures of each invariant.
func runSchedules(t *testing.T, count uint64, getConfig func(index uint64) Config) Coverage {
	const maxReportCount = 3
	var mutex sync.Mutex
	var workers sync.WaitGroup
	total, failureCounts := Coverage{}, map[string]int{}
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() {
			coverage := Coverage{}
			for index := worker; index < count; index += workerCount {
				config := getConfig(index)
				if violation := Run(config, coverage); violation != nil {
					mutex.Lock()
					if failureCounts[violation.Invariant]++; failureCounts[violation.Invariant] <= maxReportCount {
						t.Errorf("-run ReplaySeed -seed %d -workload %d -crash-sync %d -isolate=%t -lose-source=%t -share-domains=%t -clone=%t: %v",
							config.Seed, config.Workload, config.CrashSyncNumber, config.IsolatesRevokedWriter, config.LosesSourceOfTail, config.SharesFailureDomains, config.HasClones, violation)
					}
					mutex.Unlock()
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, value := range coverage {
				total[name] += value
			}
		})
	}
	workers.Wait()
	if len(failureCounts) > 0 {
		t.Errorf("violations in %d schedules: %v", count, failureCounts)
	}
	return total
}

func TestRandomSchedulesKeepInvariants(t *testing.T) {
	coverage := runSchedules(t, *scheduleCount, func(index uint64) Config { return Config{Seed: *firstSeed + index} })
	for _, name := range slices.Sorted(maps.Keys(coverage)) {
		t.Logf("%12d %s", coverage[name], name)
	}
	for _, name := range requiredCounters {
		if coverage[name] == 0 {
			t.Errorf("no schedule reached %q", name)
		}
	}
}

func TestUnrecordedRunsKeepInvariants(t *testing.T) {
	runSchedules(t, *scheduleCount, func(index uint64) Config { return Config{Seed: *firstSeed + index, HasUnrecordedRuns: true} })
}

func TestRevokedWritersKeepInvariants(t *testing.T) {
	coverage := runSchedules(t, *scheduleCount, func(index uint64) Config {
		return Config{Seed: *firstSeed + index, IsolatesRevokedWriter: true}
	})
	for _, name := range []string{"late writes of revoked writers", "undone writes of revoked writers", "writes undone by position", "reads refused after a lease", "blocked by revoked writes"} {
		t.Logf("%12d %s", coverage[name], name)
		require.Positive(t, coverage[name], name)
	}
}

func TestClonesKeepInvariants(t *testing.T) {
	coverage := runSchedules(t, *scheduleCount/4, func(index uint64) Config {
		return Config{Seed: *firstSeed + index, HasClones: true, IsolatesRevokedWriter: index%4 == 0}
	})
	for _, name := range []string{"checked clones", "clones with differing objects", "failed clones", "postponed clones"} {
		t.Logf("%12d %s", coverage[name], name)
		require.Positive(t, coverage[name], name)
	}
}

func TestSharedFailureDomainsKeepInvariants(t *testing.T) {
	coverage := runSchedules(t, *scheduleCount, func(index uint64) Config {
		return Config{Seed: *firstSeed + index, SharesFailureDomains: true}
	})
	for _, name := range []string{"completed repairs", "partial mirrors", "blocked without a target"} {
		require.Positive(t, coverage[name], name)
	}
}

func runHostSchedules(t *testing.T, workload Workload, requiredCounters ...string) {
	coverage := runSchedules(t, *scheduleCount, func(index uint64) Config { return Config{Seed: *firstSeed + index, Workload: workload} })
	for _, name := range append(requiredCounters, "synced changes", "checked file reads", "canceled writes", "truncates") {
		t.Logf("%12d %s", coverage[name], name)
		require.Positive(t, coverage[name], name)
	}
}

func TestContendingHostsKeepInvariants(t *testing.T) { runHostSchedules(t, WorkloadContention) }

func TestFailingHostsKeepInvariants(t *testing.T) {
	runHostSchedules(t, WorkloadHostFaults, "discarded writes", "interrupted appends", "moved appends",
		"moved appends of several records", "processes killed with unsaved writes", "evidence: recall timeout", "lost writers",
		"reads refused after a truncate", "overwrites resumed after another writer")
}

func TestHostsKeepInvariantsUnderAllFaults(t *testing.T) {
	runHostSchedules(t, WorkloadAllFaults, "moved appends", "partial mirrors", "composite sources", "hidden rollbacks",
		"reclaimed layouts", "refused layout reclaims")
}

func TestHostsKeepInvariantsWhenSourceOfTailFails(t *testing.T) {
	coverage := runSchedules(t, *scheduleCount, func(index uint64) Config {
		return Config{Seed: *firstSeed + index, Workload: WorkloadAllFaults, LosesSourceOfTail: true}
	})
	require.Positive(t, coverage["commits refused after the removal of a tail"])
}

func TestCrashAtEverySyncKeepsInvariants(t *testing.T) {
	const seedCount = 10
	var configs []Config
	for seed := uint64(1); seed <= seedCount; seed++ {
		coverage := Coverage{}
		require.Nil(t, Run(Config{Seed: seed}, coverage), "seed %d", seed)
		for index := range coverage[CounterLogSyncs] {
			configs = append(configs, Config{Seed: seed, CrashSyncNumber: index + 1})
		}
	}
	require.Greater(t, len(configs), seedCount)
	runSchedules(t, uint64(len(configs)), func(index uint64) Config { return configs[index] })
}

func TestSeedDeterminesTrace(t *testing.T) {
	for seed := range uint64(20) {
		var first, second bytes.Buffer
		require.Equal(t, Run(Config{Seed: seed, Trace: &first}, Coverage{}), Run(Config{Seed: seed, Trace: &second}, Coverage{}))
		require.NotEmpty(t, first.String())
		require.Equal(t, first.String(), second.String(), "seed %d", seed)
	}
}

func TestReplaySeed(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("needs -seed")
	}
	if violation := Run(Config{Seed: *replaySeed, Workload: Workload(*workload), CrashSyncNumber: *crashSync, IsolatesRevokedWriter: *isolates, LosesSourceOfTail: *losesSource, SharesFailureDomains: *sharesDomains, HasClones: *hasClones, Trace: os.Stdout}, Coverage{}); violation != nil {
		t.Fatal(violation)
	}
}

func TestRepairResumesAfterDamageIsOverwritten(t *testing.T) {
	require.Nil(t, Run(Config{Seed: 80273124}, Coverage{}))
}

func TestUndoKeepsWritesThatBothMirrorsHad(t *testing.T) {
	for seed, losesSource := range map[uint64]bool{99010007: false, 99101320: false, 99048344: true} {
		require.Nil(t, Run(Config{Seed: seed, Workload: WorkloadAllFaults, LosesSourceOfTail: losesSource}, Coverage{}), "seed %d", seed)
	}
}

func TestCloneFollowsTruncateThatIsNotYetDurable(t *testing.T) {
	for _, seed := range []uint64{97100846, 97101062, 97103874} {
		require.Nil(t, Run(Config{Seed: seed, HasClones: true}, Coverage{}), "seed %d", seed)
	}
}
