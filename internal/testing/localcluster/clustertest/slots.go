package clustertest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	coresPerSlot = 2
	// minSlotCount keeps a small machine busy, because fault tests mostly wait for timers.
	minSlotCount     = 4
	slotPollInterval = 20 * time.Millisecond
	slotTimeout      = time.Minute
)

// testSlots is shared by the test binaries of one go test command, which is their parent.
var testSlots = &slotPool{
	name:      fmt.Sprint("mirrorfs-test-", os.Getppid()),
	slotCount: max(minSlotCount, runtime.NumCPU()/coresPerSlot),
	timeout:   slotTimeout,
}

// AcquireSlot limits how many tests run servers or guests at once, over all
// packages of a go test command. It waits for a slot, which the test holds until
// it ends. Start calls it; a test that starts servers itself calls it after
// t.Parallel. One slot covers all clusters of a test and of its subtests.
func AcquireSlot(t testing.TB) {
	t.Helper()
	testSlots.acquireSlot(t)
}

// slotPool is a semaphore that processes share. A slot is an abstract Unix socket
// address, so it needs no file and is released when its process dies.
type slotPool struct {
	name      string
	slotCount int
	// timeout ends a wait without a slot. That resolves the deadlock in which the
	// holders' parallel subtests wait for the -parallel limit, which the waiters fill.
	timeout time.Duration
	// pollMutex admits one polling test, so that processes get equal shares.
	pollMutex sync.Mutex
	// holderNames is the set of the names of the tests that hold a slot.
	holderNames sync.Map
}

func (p *slotPool) acquireSlot(t testing.TB) {
	t.Helper()
	if p.hasSlot(t.Name()) {
		return
	}
	slot, err := p.waitForSlot()
	require.NoError(t, err)
	p.holderNames.Store(t.Name(), nil)
	t.Cleanup(func() {
		p.holderNames.Delete(t.Name())
		if slot != nil {
			slot.Close()
		}
	})
}

// hasSlot reports whether the named test or one of its ancestors holds a slot.
func (p *slotPool) hasSlot(testName string) bool {
	if _, isHolder := p.holderNames.Load(testName); isHolder {
		return true
	}
	separatorIndex := strings.LastIndexByte(testName, '/')
	return separatorIndex >= 0 && p.hasSlot(testName[:separatorIndex])
}

// waitForSlot returns nil and no error after the timeout.
func (p *slotPool) waitForSlot() (io.Closer, error) {
	p.pollMutex.Lock()
	defer p.pollMutex.Unlock()
	for deadline := time.Now().Add(p.timeout); time.Now().Before(deadline); time.Sleep(slotPollInterval) {
		for index := range p.slotCount {
			if slot, err := net.Listen("unix", fmt.Sprintf("@%s-%d", p.name, index)); !errors.Is(err, syscall.EADDRINUSE) {
				return slot, err
			}
		}
	}
	return nil, nil
}
