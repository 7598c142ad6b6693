// Package crash kills a server of a local cluster while the benchmark runs, and measures the recovery.
// Each fault has its own file.
package crash

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// The names of the faults.
const (
	NameNone           = "none"
	NameMDSRestart     = "mds-restart"
	NameDataServerKill = "ds-kill"
)

var constructorByName = map[string]func(Environment) Fault{
	NameMDSRestart:     newMDSRestart,
	NameDataServerKill: newDataServerKill,
}

// ListNames returns NameNone and the names that New accepts.
func ListNames() []string {
	return append([]string{NameNone}, slices.Sorted(maps.Keys(constructorByName))...)
}

// CheckName returns an error unless name is in ListNames.
func CheckName(name string) error {
	if !slices.Contains(ListNames(), name) {
		return fmt.Errorf("faults %q, expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	return nil
}

// New returns the named fault. name must pass CheckName and differ from NameNone.
func New(name string, environment Environment) Fault { return constructorByName[name](environment) }

// Environment is what a fault acts on.
type Environment struct {
	Cluster  *localcluster.Cluster
	Operator *admin.Client
	// Printf reports progress.
	Printf func(format string, arguments ...any)
}

// Load is the running load.
type Load struct {
	Start, End  time.Time
	GetProgress func(context.Context) (workload.Progress, error)
}

// getPeak returns the time at which a fault strikes.
func (l Load) getPeak() time.Time { return l.Start.Add(l.End.Sub(l.Start) / 2) }

// checkRunning fails if a fault that struck at the given time missed the load.
func (l Load) checkRunning(struckAt time.Time) error {
	if struckAt.After(l.End) {
		return fmt.Errorf("the fault was injected %v after the end of the load: increase the duration", struckAt.Sub(l.End))
	}
	return nil
}

// Fault is one failure scenario. Its methods are called once, in this order.
type Fault interface {
	// Prepare runs before the workers start, and may adjust their configuration. It
	// returns how long before the middle of the load Inject must be called.
	Prepare(ctx context.Context, config *workload.Config) (leadTime time.Duration, err error)
	// Inject runs beside the load, and returns once its own clients have closed their files.
	Inject(ctx context.Context, load Load) error
	// Finish runs after the cluster is verified. It checks the fault's own files,
	// and adds their findings and observations to result.
	Finish(ctx context.Context, result *workload.Result, measured *Measurements) (history.Faults, error)
	// Close releases the fault's clients. It may follow any other method.
	Close()
}

// Measurements holds the figures of the faults that ran.
type Measurements struct {
	MDSRestart     *MDSRestartMeasurements     `json:"mds_restart,omitempty"`
	DataServerKill *DataServerKillMeasurements `json:"ds_kill,omitempty"`
}

// checkSpareServer fails unless a data server is left to take a moved mirror.
func checkSpareServer(name string, config localcluster.Config) error {
	if config.DataServerCount <= config.MirrorCount {
		return fmt.Errorf("fault %s needs more data servers than the %d mirrors, but there are %d", name, config.MirrorCount, config.DataServerCount)
	}
	return nil
}
