// Package bench runs the nightly benchmark: it coordinates the load, the faults
// and the checks, and reports the result. docs/benchmark.md defines every figure.
package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/crash"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const maxWriteSize = 1 << 20

// Config describes one run.
type Config struct {
	// Load needs its addresses and key path only if Cluster is nil.
	Load workload.Config
	// Cluster is a running local cluster, or nil for a remote one. Faults need it.
	Cluster *localcluster.Cluster
	// IsExclusive means that nothing else uses Cluster or makes it fail. Only then
	// can the cause of each repair be known, so only then are repairs checked.
	IsExclusive bool
	// Faults is one of crash.ListNames.
	Faults string
	// StartTime is when the load starts. If it is zero, that is when all files are open.
	StartTime time.Time
	// HistoryPath, if not empty, receives a history.Archive.
	HistoryPath string
	// WorkerCommandLine starts a process that calls worker.Serve.
	WorkerCommandLine []string
	// Progress receives lines for people.
	Progress io.Writer
}

// CheckParameters returns an error that names an invalid parameter. It ignores the cluster.
func (c Config) CheckParameters() error {
	switch load := c.Load; {
	case load.ClientCount < 1:
		return fmt.Errorf("client count %d, expected at least 1", load.ClientCount)
	case load.OpenFileCount < load.ClientCount:
		return fmt.Errorf("open file count %d, expected at least the client count %d", load.OpenFileCount, load.ClientCount)
	case load.WriteSize < 1 || load.WriteSize > maxWriteSize:
		return fmt.Errorf("write size %d, expected 1 to %d bytes", load.WriteSize, maxWriteSize)
	case load.Rate < 0 || math.IsNaN(load.Rate) || math.IsInf(load.Rate, 0):
		return fmt.Errorf("rate %v, expected a positive number, or 0 for the maximum", load.Rate)
	case load.Duration < time.Second || load.Duration%time.Second != 0:
		return fmt.Errorf("duration %v, expected a positive whole number of seconds", load.Duration)
	case load.MountExecutable != "" && (c.IsExclusive || c.HistoryPath != ""):
		return errors.New("FUSE mounts record no history, so they permit neither injected faults nor a history file")
	case load.Timeout <= 0:
		return fmt.Errorf("timeout %v, expected a positive duration", load.Timeout)
	case load.Prefix == "" || strings.Contains(load.Prefix, "/") || strings.Trim(load.Prefix, ".") == "":
		return fmt.Errorf("name prefix %q, expected the name of a directory without a slash", load.Prefix)
	}
	return crash.CheckName(c.Faults)
}

func (c Config) checkCluster() error {
	if (c.IsExclusive && c.Cluster == nil) || (!c.IsExclusive && c.Faults != crash.NameNone) {
		return errors.New("faults and repair checks need the exclusive use of a local cluster")
	}
	return nil
}
