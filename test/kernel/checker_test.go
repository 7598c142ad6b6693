package kernel

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var (
	checkerSeed     = flag.Uint64("checker-seed", 1, "seed of the checker's load and faults")
	checkerDuration = flag.Duration("checker-duration", 20*time.Second, "duration of the checker's faults")
	// O_DSYNC has the effect of the mount option sync. Hosts with layouts have declared it, and relayed hosts run without it.
	checkerBuffersJobs = flag.Bool("checker-buffers-jobs", false, "let the checker's jobs append without O_DSYNC")
)

// alternatingSyncFile uses fdatasync, which sends no LAYOUTCOMMIT, for odd descriptors.
type alternatingSyncFile struct{ guestFile }

func (f alternatingSyncFile) Sync() error {
	if f.descriptor%2 == 1 {
		return f.SyncData()
	}
	return f.guestFile.Sync()
}

func (g *guest) openCheckedFile(path string, flag int) (load.Descriptor, error) {
	reply, err := g.call("Open", Request{Path: path, Flags: flag})
	return alternatingSyncFile{guestFile{guest: g, descriptor: reply.Descriptor}}, err
}

// startProcess starts a further process in the guest, which exit ends without a close.
// g must have no open file on a mount, because the new process would flush it.
func (g *guest) startProcess() (process *guest, exit func() error, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	exited := make(chan error, 1)
	go func() {
		defer listener.Close()
		_, err := g.runScript("/", fmt.Sprintf("%s=%s exec /proc/$PPID/exe %s", hostAddressVariable, listener.Addr(), processArgument))
		exited <- err
	}()
	connection, err := listener.Accept()
	if err != nil {
		return nil, nil, errors.Join(err, <-exited)
	}
	process = &guest{systemCalls: rpc.NewClient(connection)}
	return process, func() error { return errors.Join(process.systemCalls.Close(), <-exited) }, nil
}

// jobFile is the only file of its process.
type jobFile struct {
	guestFile
	exit func() error
}

func (f jobFile) Sync() error  { return f.SyncData() }
func (f jobFile) Close() error { return f.exit() }

func TestCheckerPassesThroughMounts(t *testing.T) {
	runOnGuestPairs(t, func(t *testing.T, guests []*guest) {
		runChecker(t, guests, func(g *guest) load.Mount { return load.Mount{OpenFile: g.openCheckedFile} })
	})
}

// Each appender is a process of its own, which exits without a close.
func TestCheckerPassesWithLinuxJobs(t *testing.T) { runOnGuestPairs(t, runCheckerWithJobs) }

func runCheckerWithJobs(t *testing.T, guests []*guest) {
	runChecker(t, guests, func(g *guest) load.Mount {
		sharedProcess, _, err := g.startProcess()
		require.NoError(t, err)
		return load.Mount{RunsJobs: true, OpenFile: func(path string, flag int) (load.Descriptor, error) {
			if flag&os.O_APPEND == 0 {
				return sharedProcess.openCheckedFile(path, flag)
			}
			process, exit, err := g.startProcess()
			if err != nil {
				return nil, err
			}
			reply, err := process.call("Open", Request{Path: path, Flags: flag})
			return jobFile{guestFile{guest: process, descriptor: reply.Descriptor}, exit}, err
		}}
	})
}

// runChecker runs the checker on the host with all its faults. Two guests and a Go client share its files.
func runChecker(t *testing.T, guests []*guest, newMount func(*guest) load.Mount) {
	options := clustertest.Options{MDSMemberCount: 3, DataServerCount: 4, LeasePeriod: shortLeaseOptions.LeasePeriod, GracePeriod: shortLeaseOptions.LeasePeriod}
	faults.SetDefaultTimeouts(&options)
	cluster := guests[0].startCluster(t, options)
	var mounts []load.Mount
	for index, g := range guests {
		directory := g.mountWithOptions(t, cluster, cluster.MDSAddresses()[index], defaultMountOptions).directory
		mount := newMount(g)
		mount.Directory, mount.IsNFS = directory, true
		if openFile := mount.OpenFile; !g.version.isRelayed && !*checkerBuffersJobs {
			// The writes through O_RDWR stay buffered, as stores to a mapping do with the option sync.
			mount.OpenFile = func(path string, flag int) (load.Descriptor, error) {
				if flag&os.O_WRONLY != 0 {
					flag |= syscall.O_DSYNC
				}
				return openFile(path, flag)
			}
		}
		mounts = append(mounts, mount)
	}
	report, err := checker.Run(t.Context(), checker.Config{
		Cluster: cluster.Cluster, LosesDisks: true, Mounts: mounts,
		Prefix: "check", ClientCount: 42, Seed: *checkerSeed, Duration: *checkerDuration, Timeout: 3 * time.Minute, Progress: t.Output(),
	})
	require.NoError(t, err)
	report.PrintSummary(t.Output())
	require.NoError(t, report.Check())
	require.Positive(t, report.MountCallCount)
}
