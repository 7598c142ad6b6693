package simulation

import (
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// callStores runs serve on the store of each location, and then onResult with one
// error for each. A request that has timed out or is canceled can still arrive later.
func (c *client) callStores(locations []recovery.Location, serve func(*store, recovery.Location) error, onResult func([]error)) (cancel func()) {
	results, remainingCount, generation := make([]error, len(locations)), len(locations), c.generation
	finish := func() {
		if remainingCount >= 0 {
			remainingCount = -1
			onResult(results)
		}
	}
	for index, location := range locations {
		results[index] = errTimeout
		s := c.getStore(location.Store)
		if s.isPartitionedFromClient[c.index] {
			continue
		}
		sendReply := func(err error) {
			if generation != c.generation {
				return
			}
			c.schedule(c.drawLatency(), func() {
				if remainingCount > 0 && errors.Is(results[index], errTimeout) {
					results[index] = err
					if remainingCount--; remainingCount == 0 {
						finish()
					}
				}
			})
		}
		c.sendRepeatable(func() {
			s.runAfterDiskLatency(func() {
				err := serve(s, location)
				if flush, isFlush := errors.AsType[unrecordedFlushError](err); isFlush {
					s.recordLinuxFlush(earlierRun{s.boot, s.current.sequence}, location.Object.Serial, flush.epoch, func() { sendReply(nil) })
				} else {
					sendReply(err)
				}
			})
		})
	}
	timeout := 500 * time.Millisecond
	if c.isLinux {
		timeout = 6 * time.Second
	}
	c.schedule(timeout, finish)
	return func() {
		for index := 0; remainingCount > 0 && index < len(results); index++ {
			if errors.Is(results[index], errTimeout) {
				results[index] = errCanceled
			}
		}
		finish()
	}
}

// callMirrors runs serve on every mirror of the read-write layout, then onSuccess unless one failed.
func (c *client) callMirrors(serve func(*store, recovery.Location) error, onSuccess func()) {
	mirrors := c.grant.Mirrors
	c.callStores(mirrors, serve, func(results []error) {
		for index, err := range results {
			if err != nil {
				c.trace("client %d: store %d fails: %v", c.key, mirrors[index].Store, err)
				c.recordFailure(mirrors[index].Store)
			}
		}
		if c.hasFailed {
			c.continueWork()
		} else {
			onSuccess()
		}
	})
}

// writeBlocks writes and commits one or two blocks. They count as saved once
// every mirror has committed them, as after an fdatasync without a layout commit.
func (c *client) writeBlocks() {
	if len(c.grant.Mirrors) == 0 {
		c.getWriteLayout()
		return
	}
	epoch := c.grant.Epoch
	var ids []writeID
	commitOnStore := func(s *store, location recovery.Location) error {
		err := s.commitWrites(location, epoch)
		if err == nil && c.isLinux && !s.isRunUnrecorded(s.boot) {
			return unrecordedFlushError{epoch}
		}
		return err
	}
	commit := func() {
		c.callMirrors(commitOnStore, func() {
			for _, id := range ids {
				c.recordSavedWrite(id)
				if !c.isLinux || c.drawChance(70) {
					c.uncommittedEnd = max(c.uncommittedEnd, c.oracle.getWrite(id).block+1)
				}
			}
			c.hasSaved = true
			c.continueWork()
		})
	}
	var writeNext func()
	writeNext = func() {
		id := c.oracle.addWrite(&c.grant, c.random.Uint64N(randomBlockCount))
		ids = append(ids, id)
		then := commit
		if len(ids) == 1 && c.drawChance(30) {
			then = writeNext
		}
		c.callMirrors(func(s *store, location recovery.Location) error { return s.writeBlock(location, id) }, then)
	}
	writeNext()
}

func (c *client) getWriteLayout() {
	c.isOpen = true
	var grant recovery.Grant
	c.call(func(m *metadataServer, respond func(error)) {
		m.getWriteLayout(c.index, recovery.Intent{Client: c.key, SavesWithoutCommit: c.isLinux}, c.avoided, object.Range{}, &grant, respond)
	}, func(err error) {
		if err != nil {
			c.continueWork()
			return
		}
		c.checkIntentIsDurable(grant)
		c.recordGrant(grant.Epoch)
		c.grant, c.hasFailed = grant, false
		c.writeBlocks()
	})
}

// readBlock gets the attributes and then reads one block, which must be at least
// as new as what was saved before. It reads under a read layout if it has one, or
// else under a read-write layout that permits it.
func (c *client) readBlock() {
	locations, mode, epoch := c.readLayout, fencing.Read, c.grant.Epoch
	if len(locations) == 0 && len(c.grant.Mirrors) > 0 && !c.grant.IsWriteOnly && c.drawChance(50) {
		locations, mode = c.grant.Mirrors, fencing.Write
	}
	if len(locations) == 0 {
		c.getReadLayout()
		return
	}
	read, leaseEpoch := observedRead{block: c.random.Uint64N(randomBlockCount)}, c.readLeaseEpoch
	c.call(func(m *metadataServer, respond func(error)) {
		read.floor, read.change = c.getFloor(read.block), m.state.change
		respond(m.checkAttributeAccess(c.index))
	}, func(err error) {
		if err != nil {
			c.hasFailed = true
			c.continueWork()
			return
		}
		location := locations[0]
		if mode == fencing.Read {
			location = pickValue(c.world, locations...)
		}
		c.callStores([]recovery.Location{location}, func(s *store, location recovery.Location) error {
			stored, err := s.admitHandle(location, mode, epoch)
			if err == nil && mode == fencing.Read {
				err = s.checkLease(stored, leaseEpoch)
			}
			if err != nil {
				return err
			}
			id, err := s.readBlock(stored, read.block)
			if err == nil {
				c.checkRead(read, location, id)
			}
			return err
		}, func(results []error) {
			read.hasEnded, c.hasFailed = true, results[0] != nil
			c.continueWork()
		})
	})
}

func (c *client) getReadLayout() {
	var locations []recovery.Location
	var leaseEpoch object.Epoch
	c.call(func(m *metadataServer, respond func(error)) {
		leaseEpoch = m.getReadEpoch()
		m.getReadLayout(c.index, c.key, &locations, respond)
	}, func(err error) {
		if err != nil {
			c.continueWork()
			return
		}
		c.readLayout, c.readLeaseEpoch = locations, leaseEpoch
		c.readBlock()
	})
}
