package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// goal selects what a client does next.
type goal uint8

const (
	goalRandom goal = iota
	// goalSaveOnce saves one write and then closes the file.
	goalSaveOnce
	// goalKeepWriting returns its layout only on a recall or an error.
	goalKeepWriting
	goalClose
)

// client performs one operation at a time. Each operation ends with continueWork.
type client struct {
	*world
	index int
	// isLinux loses error reports, skips layout commits, and waits long for a hung server.
	isLinux          bool
	goal             goal
	hasSaved, isIdle bool
	pausedUntil      time.Duration
	// generation grows to discard the continuations of an aborted operation.
	generation int
	// callGeneration grows to discard only the call to the metadata server.
	callGeneration int
	// wasDisconnected means that a pause or a partition has hit this client.
	wasDisconnected bool
	// host replaces the choice of operations, unless it is nil.
	host *host
	clientState
}

// clientState is what a client loses when it dies.
type clientState struct {
	key         clientstate.Key
	sessionTerm uint64
	isCalling   bool
	isOpen      bool
	isRecalled  bool
	// grant has no mirrors unless the client holds a read-write layout.
	grant      recovery.Grant
	readLayout []recovery.Location
	// readLeaseEpoch is the result of getReadEpoch at the grant of readLayout.
	readLeaseEpoch object.Epoch
	// uncommittedEnd is the end of the writes that await a layout commit, or zero.
	uncommittedEnd uint64
	hasFailed      bool
	failedStores   []object.StoreID
	avoided        []object.StoreID
}

func newClient(w *world, index int, isActive bool) *client {
	c := &client{world: w, index: index, isLinux: w.drawChance(50), goal: goalClose, isIdle: true}
	if w.Workload != WorkloadBlocks {
		c.isLinux = false
		c.host = newHost(c)
	}
	if isActive {
		c.setGoal(goalRandom)
	}
	return c
}

func (c *client) setGoal(next goal) {
	c.goal, c.hasSaved, c.avoided = next, false, nil
	if c.isIdle {
		c.isIdle = false
		c.continueWork()
	}
}

// schedule runs work after delay and after any pause, unless the operation is aborted.
func (c *client) schedule(delay time.Duration, work func()) {
	generation := c.generation
	c.world.schedule(delay, func() {
		switch {
		case generation != c.generation:
		case c.now < c.pausedUntil:
			c.schedule(c.pausedUntil-c.now, work)
		default:
			work()
		}
	})
}

func (c *client) continueWork() {
	if c.host != nil {
		c.schedule(0, c.host.resume)
	} else {
		c.schedule(c.drawDuration(150*time.Millisecond), c.startOperation)
	}
}

func (c *client) hasLayout() bool { return len(c.grant.Mirrors) > 0 || len(c.readLayout) > 0 }

func (c *client) startOperation() {
	isDone := c.goal == goalClose || c.goal == goalSaveOnce && c.hasSaved
	canWrite := len(c.grant.Mirrors) > 0 && !c.hasFailed
	switch {
	case isDone && !c.isOpen && !c.hasLayout():
		c.isIdle = true
	case canWrite && c.isFaulty && c.drawChance(50), canWrite && !isDone && !c.hasSaved:
		// A client writes for a while before it notices a recall, a restart or its own expiry.
		c.writeBlocks()
	case c.mds == nil:
		c.continueWork()
	case c.key == 0:
		c.register()
	case c.sessionTerm != c.term:
		c.reclaimState()
	case c.uncommittedEnd > 0:
		c.commitLayout()
	case c.hasLayout() && (c.isRecalled || c.hasFailed || isDone):
		c.returnLayout()
	case isDone:
		c.closeFile()
	case c.goal != goalRandom:
		c.writeBlocks()
	default:
		pickValue(c.world, c.writeBlocks, c.writeBlocks, c.writeBlocks, c.writeBlocks, c.writeBlocks, c.readBlock, c.readBlock,
			c.readBlock, c.closeFile, c.closeFile, c.truncateFile, c.sleep)()
	}
}

func (c *client) sleep() { c.schedule(c.drawDuration(time.Second), c.startOperation) }

// call runs serve on the metadata server, and onReply once the reply is durable
// and has arrived. A crash of the server aborts the call.
func (c *client) call(serve func(m *metadataServer, respond func(error)), onReply func(error)) {
	m, key, generation := c.mds, c.key, c.callGeneration
	if m == nil || key != 0 && c.sessionTerm != c.term {
		c.continueWork()
		return
	}
	c.isCalling = true
	reply := func(receive func()) {
		m.waitDurable(func() {
			c.schedule(c.drawLatency(), func() {
				if generation == c.callGeneration {
					c.isCalling = false
					receive()
				}
			})
		})
	}
	m.schedule(c.drawLatency(), func() {
		switch {
		case generation != c.callGeneration:
		case key != 0 && m.state.clientKeys[c.index] != key:
			reply(func() {
				c.clientState = clientState{failedStores: c.failedStores}
				c.continueWork()
			})
		default:
			serve(m, func(err error) { reply(func() { onReply(err) }) })
		}
	})
}

// callAndContinue is call for a request that is answered at once and ends the operation.
func (c *client) callAndContinue(serve func(*metadataServer), onReply func()) {
	c.call(func(m *metadataServer, respond func(error)) {
		serve(m)
		respond(nil)
	}, func(error) {
		onReply()
		c.continueWork()
	})
}

func (c *client) abortCall() {
	if c.isCalling {
		c.isCalling = false
		c.callGeneration++
		c.continueWork()
	}
}

func (c *client) register() {
	key := clientstate.Key(c.allocateID())
	c.callAndContinue(func(m *metadataServer) {
		m.releaseClient(m.state.clientKeys[c.index])
		m.state.clientKeys[c.index] = key
	}, func() { c.key, c.sessionTerm = key, c.term })
}

// reclaimState reclaims the open, sends the retained reports, and completes the reclaim.
func (c *client) reclaimState() {
	c.sessionTerm, c.grant, c.readLayout, c.isRecalled, c.hasFailed = c.term, recovery.Grant{}, nil, false, false
	if c.isOpen && c.host == nil && c.isFaulty && c.drawChance(15) {
		c.isOpen, c.uncommittedEnd = false, 0
	}
	c.trace("client %d: reclaims, open %t", c.key, c.isOpen)
	reports := c.listReports()
	reportCount := len(c.failedStores)
	var reclaimed *writeLayout
	if c.host != nil && c.host.hasStateID {
		reclaimed = c.host.writeLayout
	}
	c.call(func(m *metadataServer, respond func(error)) {
		if c.isOpen {
			m.updateFile(func(file *recovery.File) { file.ReclaimOpen(c.key) })
		}
		var err error
		if reclaimed != nil {
			err = m.reclaimLayout(c.index, c.key, reclaimed)
		}
		respond(err)
	}, func(layoutErr error) {
		if layoutErr != nil {
			c.host.releaseAfterRestart()
		}
		c.callAndContinue(func(m *metadataServer) {
			m.reportErrors(c.key, reports)
			m.completeReclaim(c.key, c.isOpen)
		}, func() { c.failedStores = c.failedStores[reportCount:] })
	})
}

func (c *client) listReports() []object.StoreID {
	if c.isLinux && len(c.failedStores) > 0 && c.drawChance(50) {
		c.count("lost reports")
		return nil
	}
	return c.failedStores
}

func (c *client) commitLayout() {
	c.call(func(m *metadataServer, respond func(error)) {
		respond(m.commitLayout(c.key, math.MaxUint64, 0, c.uncommittedEnd, nil))
	}, func(err error) {
		c.uncommittedEnd, c.hasFailed = 0, c.hasFailed || err != nil && c.hasLayout()
		c.continueWork()
	})
}

func (c *client) returnLayout() {
	reports := c.listReports()
	c.trace("client %d: returns its layout, reports %v", c.key, reports)
	c.grant, c.readLayout = recovery.Grant{}, nil
	if key := c.key; len(reports) > 0 && c.isFaulty && c.drawChance(10) {
		m := c.mds
		m.schedule(c.drawDuration(3*time.Second), func() { m.reportErrors(key, reports) })
	}
	c.callAndContinue(func(m *metadataServer) {
		m.reportErrors(c.key, reports)
		m.returnLayout(c.index, false)
	}, func() { c.isRecalled, c.hasFailed, c.failedStores = false, false, nil })
}

func (c *client) closeFile() {
	if c.hasLayout() && (!c.isFaulty || c.drawChance(90)) {
		c.returnLayout()
		return
	}
	c.grant, c.readLayout = recovery.Grant{}, nil
	c.callAndContinue(func(m *metadataServer) { m.closeFile(c.index, c.key) }, func() { c.isOpen, c.isRecalled = false, false })
}

func (c *client) truncateFile() {
	if c.hasLayout() {
		c.returnLayout()
		return
	}
	size := c.random.Uint64N(randomBlockCount + 1)
	c.call(func(m *metadataServer, respond func(error)) { m.truncateFile(c.key, size, respond) }, func(error) { c.continueWork() })
}

// receiveRecall reports whether the client answers that it has no such layout.
func (c *client) receiveRecall(key clientstate.Key) (isForgotten bool) {
	if key != c.key || c.now < c.pausedUntil {
		return false
	}
	if c.host != nil {
		return c.host.answerRecall()
	}
	c.isRecalled = c.hasLayout()
	return !c.hasLayout() && !c.isCalling
}

// pause stops the client.
func (c *client) pause(duration time.Duration) {
	c.trace("client %d: pauses for %v", c.key, duration)
	c.pausedUntil = max(c.pausedUntil, c.now+duration)
	c.disconnect(duration)
}

// disconnect lets the lease expire if duration is long enough.
func (c *client) disconnect(duration time.Duration) {
	c.wasDisconnected = true
	if m, key := c.mds, c.key; m != nil && duration > c.leaseDuration {
		m.schedule(c.leaseDuration, func() { m.releaseClient(key) })
	}
}

// die restarts the client without its state. Its requests to data servers stay in flight.
func (c *client) die() {
	if c.isIdle {
		return
	}
	c.trace("client %d: dies", c.key)
	c.pause(pickValue(c.world, time.Second, leasePeriod+time.Second))
	// Nothing renews the old lease, so it ends even if the new process has no work and never registers.
	c.disconnect(never)
	c.clientState = clientState{}
	if c.host != nil {
		c.host.resetState()
	}
	c.callGeneration++
	c.generation++
	c.continueWork()
}

// recordFailure notes a failed write. Some failures make the client avoid the server.
func (c *client) recordFailure(id object.StoreID) {
	c.hasFailed = true
	if !slices.Contains(c.failedStores, id) {
		c.failedStores = append(slices.Clip(c.failedStores), id)
	}
	if c.isFaulty && c.drawChance(30) {
		c.avoided = []object.StoreID{id}
	}
}
