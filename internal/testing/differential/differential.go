// Package differential runs a seeded sequence of system calls on mounts of one store and on
// a local file system, and reports the first result that differs. It needs root.
//
// One mount is in use at a time. Before it moves to another, a run does what close-to-open
// consistency requires of a program: it saves its open files, and opens them again there.
package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Workload selects the calls of a run.
type Workload int

const (
	// FileCalls covers content, names, attributes, locks and mappings.
	FileCalls Workload = iota
	// ACLCalls covers ACLs, umasks and the permissions that result from them.
	ACLCalls
)

// Config describes one run.
type Config struct {
	Seed      uint64
	StepCount int
	// LocalDirectory is an empty directory. MountedDirectories holds the
	// paths of one other empty directory, on each mount.
	LocalDirectory     string
	MountedDirectories []string
	Workload           Workload
}

// call is one step. It returns its result, without anything that file systems may choose freely.
type call struct {
	description string
	execute     func(*target) (result any, err error)
}

// run holds the state that both targets share.
type run struct {
	random         *rand.Rand
	workload       Workload
	local, mounted *target
	trace          []string
}

// Run returns nil if all results are equal. Its error lists the calls up to the difference.
func Run(config Config) error {
	var group errgroup.Group
	group.Go(func() error {
		// The thread changes its credentials and its umask, so it must end with the goroutine.
		runtime.LockOSThread()
		debug.SetPanicOnFault(true)
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return fmt.Errorf("unshare the umask: %w", err)
		}
		unix.Umask(0)
		r := &run{
			random:   rand.New(rand.NewPCG(config.Seed, 0)),
			workload: config.Workload,
			local:    newTarget([]string{config.LocalDirectory}),
			mounted:  newTarget(config.MountedDirectories),
		}
		err := r.compareSteps(config.StepCount)
		if err != nil {
			err = fmt.Errorf("%s\nseed %d: %w", strings.Join(r.trace, "\n"), config.Seed, err)
		}
		return errors.Join(err, r.local.closeAll(), r.mounted.closeAll())
	})
	return group.Wait()
}

func (r *run) compareSteps(stepCount int) error {
	makeShared := call{"chmod . 0777", func(t *target) (any, error) { return nil, unix.Chmod(t.getPath("."), 0o777) }}
	if err := r.compareCall(root, makeShared); err != nil {
		return err
	}
	for range stepCount {
		if err := r.compareCall(choose(r, users...), r.generateCall()); err != nil {
			return err
		}
	}
	for range r.mounted.directories {
		if err := errors.Join(r.compareCall(root, r.generateHostSwitch()), r.compareCall(root, call{"read the tree", readTree})); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) compareCall(caller user, next call) error {
	var results [2]string
	for index, current := range []*target{r.local, r.mounted} {
		current.clock.beginStep()
		if err := caller.assumeIdentity(); err != nil {
			return err
		}
		result, err := next.execute(current)
		if err != nil {
			result = err
		}
		results[index] = fmt.Sprint(result)
	}
	r.trace = append(r.trace, fmt.Sprintf("%d: mount %d, user %d: %s = %s", len(r.trace), r.mounted.hostIndex, caller.id, next.description, results[0]))
	if results[0] != results[1] {
		return fmt.Errorf("%s gave %s, expected %s", next.description, results[1], results[0])
	}
	return nil
}

func choose[T any](r *run, choices ...T) T { return choices[r.random.IntN(len(choices))] }

func (r *run) generateCall() call {
	if r.workload == ACLCalls {
		return r.generateACLCall()
	}
	return choose(r,
		r.generateOpen, r.generateOpen, r.generateClose, r.generateFlagChange, r.generateSync,
		r.generateWrite, r.generateWrite, r.generateWrite, r.generateRead, r.generateRead, r.generateResize,
		r.generateAllocation, r.generateSparseRead,
		r.generateDescriptorStat, r.generateRangeLock, r.generateFileLock,
		r.generateMap, r.generateLoad, r.generateStore, r.generateStore,
		r.generateCreation, r.generateRemoval, r.generateRenameOrLink, r.generateAttributeChange,
		r.generateInspection, r.generateInspection, r.generateHostSwitch,
	)()
}

func (r *run) generateHostSwitch() call {
	nextIndex := (r.mounted.hostIndex + 1) % len(r.mounted.directories)
	return call{"switch mounts", func(t *target) (any, error) { return nil, t.switchHost(nextIndex) }}
}
