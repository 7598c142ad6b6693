package nfsserver

import (
	"encoding/binary"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A replay record's key is replayPrefix, the session ID and the slot ID.
const (
	replayPrefix    = byte(records.PrefixReplay)
	replayKeyLength = 1 + len(nfs4.SessionID{}) + 4
	// replayRetention is the least time for which a record outlives its session.
	replayRetention = nfs4.ReplayRetention
	// maxAbsentHostRecordCount limits the records that are kept for Linux hosts that may never return.
	maxAbsentHostRecordCount = 1 << 18
	// firstReplayVersionWithClientType added replayRecord.isFromLinux.
	firstReplayVersionWithClientType = 2
)

// replayRecord proves that a slot's last namespace change succeeded. It is in
// the batch of that change, so after a restart it exists exactly if the change
// does. See journal/exactly-once-across-restart.md.
type replayRecord struct {
	sequenceID  uint32
	fingerprint uint64
	client      clientstate.Key
	file        object.FileID
	// identityHash finds the client again after its key has changed. It is 0 in the
	// record of an OPEN that changed nothing, which exists only for undeliveredGrants.
	identityHash uint64
	isFromLinux  bool
}

func (r *replayRecord) CodeXDR(c *xdr.Codec) {
	records.CodeVersion(c, formatversion.Replay)
	xdr.Uint32(c, &r.sequenceID)
	xdr.Uint64(c, &r.fingerprint)
	xdr.Uint64(c, &r.client)
	xdr.Uint64(c, &r.file)
	xdr.Uint64(c, &r.identityHash)
	if c.FormatVersion >= firstReplayVersionWithClientType {
		xdr.Bool(c, &r.isFromLinux)
	}
}

func makeReplayKey(sequence *nfs4.SequenceArgs) []byte {
	key := append(make([]byte, 0, replayKeyLength), replayPrefix)
	return binary.BigEndian.AppendUint32(append(key, sequence.SessionID[:]...), sequence.SlotID)
}

// isReplayable reports whether the compound has one namespace change, and
// otherwise only operations that need no session and change nothing, or that a replay skips.
func (c *compound) isReplayable() bool {
	changeCount := 0
	for _, op := range c.operations[1:] {
		switch op.opcode {
		case nfs4.OpVerify, nfs4.OpNVerify, nfs4.OpLayoutCommit, nfs4.OpAnnounceAppend, nfs4.OpCommitSuperseded, nfs4.OpLayoutReturn:
			// The record proves only that the operations before the change succeeded.
			if changeCount > 0 {
				return false
			}
		default:
			if op.opcode.HasReplayRecord() {
				changeCount++
			} else if !isViewOperation(op.opcode) {
				return false
			}
		}
	}
	return changeCount == 1
}

// addReplayRecord adds the record of this compound to the batch of its change.
func (c *compound) addReplayRecord(batch *metastore.Batch, file object.FileID) {
	if _, isCreate := c.computeCreateHash(); isCreate || c.isReplayable() {
		record := c.newReplayRecord(file)
		record.identityHash = c.request.ComputeIdentityHash()
		record.isFromLinux = c.profile.Has(clientstate.RetriesIndefinitely)
		batch.Set(makeReplayKey(c.sequence), xdr.Marshal(record))
		c.hasReplayRecord = true
	}
}

func (c *compound) newReplayRecord(file object.FileID) *replayRecord {
	return &replayRecord{sequenceID: c.sequence.SequenceID, fingerprint: c.computeFingerprint(), client: c.client, file: file}
}

// takeReplayedResult reports whether the change of this compound has already
// been made, and returns the file that was recorded with it.
func (c *compound) takeReplayedResult() (object.FileID, bool) {
	if c.replayed == nil {
		return 0, false
	}
	return c.replayed.file, true
}

// readReplayRecord returns the record of this very request, or nil.
func (c *compound) readReplayRecord() (*replayRecord, error) {
	value, found, err := c.leader.Get(makeReplayKey(c.sequence))
	if !found {
		return nil, err
	}
	record := new(replayRecord)
	if err := xdr.Unmarshal(value, record); err != nil {
		return nil, err
	}
	if record.sequenceID != c.sequence.SequenceID || record.fingerprint != c.computeFingerprint() {
		return nil, nil
	}
	return record, nil
}

// recordInterruptedOpen notes what the OPEN of a compound on a lost session has done. It returns the record of a Linux host's create instead.
func (c *compound) recordInterruptedOpen() (replayed *replayRecord, isOpenRecorded bool, err error) {
	hash, isCreate := c.computeCreateHash()
	if !isCreate && !c.isOpenWithGrant() {
		return nil, false, nil
	}
	record, err := c.readReplayRecord()
	if record == nil {
		return nil, false, err
	}
	if c.isOpenWithGrant() && c.sessions.IsInGrace(record.client) {
		c.undeliveredGrants.addFile(record.client, record.file)
		isOpenRecorded = true
	}
	if !isCreate || record.identityHash == 0 {
		return nil, isOpenRecorded, nil
	} else if record.isFromLinux && c.isReplayableOpen() {
		return record, isOpenRecorded, nil
	}
	c.interruptedCreates.addFile(createKey{record.identityHash, hash}, record.file)
	return nil, true, nil
}

// handleLostSession answers a compound whose session does not exist. For a
// replayable compound, NFS4ERR_BADSESSION proves that its change was not made.
func (c *compound) handleLostSession() {
	if c.divertLostFlush() {
		return
	}
	record, isOpenRecorded, err := c.recordInterruptedOpen()
	if err == nil && c.isReplayable() {
		record, err = c.readReplayRecord()
	}
	if record == nil {
		if err == nil {
			err = nfs4.ErrBadSession
		}
		c.recordLostClose()
		hasReports := c.recordLostReports() || c.recordLostFlush()
		hasRecalled, needsRetry := c.recallInheritedLayouts()
		if needsRetry && c.delayLostRequest() {
			return
		}
		if !hasRecalled && !hasReports && !isOpenRecorded {
			c.skipCommitWait()
		}
		c.reply.AppendResult(nfs4.OpSequence, c.toStatus(nfs4.OpSequence, err), nil)
		return
	}
	c.replayed = record
	c.setClient(record.client)
	c.acceptLostSequence()
	c.executeFrom(1)
	c.avoidReplayWaits()
}

// recordLostClose passes on the CLOSE of a Linux host in a compound that is rejected with NFS4ERR_BADSESSION.
func (c *compound) recordLostClose() {
	client := session.GetSessionOwner(c.sequence.SessionID)
	hasClose := slices.ContainsFunc(c.operations, func(op operation) bool { return op.opcode == nfs4.OpClose })
	if !hasClose || !c.sessions.IsInGrace(client) || !c.sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		return
	}
	if first, isPutFH := c.operations[1].args.(*nfs4.PutFHArgs); isPutFH {
		if file, err := c.namespace.Handles.Decode(first.FileHandle); err == nil && c.awaitFiles() == nil {
			c.layouts.RecordRefusedClose(client, file)
		}
	}
}

func (c *compound) acceptLostSequence() {
	highestSlotID := max(c.sequence.SlotID, c.sequence.HighestSlotID)
	var statusFlags uint32
	if c.blocksReclaim() {
		statusFlags = nfs4.SequenceRestartReclaimNeeded
	}
	c.reply.AppendResult(nfs4.OpSequence, nfs4.OK, &nfs4.SequenceResult{
		StatusFlags:         statusFlags,
		SessionID:           c.sequence.SessionID,
		SequenceID:          c.sequence.SequenceID,
		SlotID:              c.sequence.SlotID,
		HighestSlotID:       highestSlotID,
		TargetHighestSlotID: highestSlotID,
	})
}

// replaySweeper deletes the records of a session in the second sweep that
// finds the session gone, so they outlive it by at least the sweep interval.
// Linux repeats a request after any time, so its records stay until the host has returned.
type replaySweeper struct {
	goneSessions map[nfs4.SessionID]bool
}

func (r *replaySweeper) sweepRecords(s *Server) error {
	previouslyGone := r.goneSessions
	r.goneSessions = make(map[nfs4.SessionID]bool)
	connectedHosts := map[uint64]bool{}
	keysByHost := map[uint64][][]byte{}
	err := records.Scan(s.leader, replayPrefix, replayKeyLength, func(key, value []byte) error {
		var record replayRecord
		if err := xdr.Unmarshal(value, &record); err != nil {
			return err
		}
		id := nfs4.SessionID(key[1:])
		if s.sessions.HasSession(id) {
			connectedHosts[record.identityHash] = true
			return nil
		}
		r.goneSessions[id] = true
		if previouslyGone[id] && record.isFromLinux {
			keysByHost[record.identityHash] = append(keysByHost[record.identityHash], slices.Clone(key))
		} else if previouslyGone[id] {
			records.Delete(s.leader, key)
		}
		return nil
	})
	// The order is random, so that an excess is unlikely to concern any given host.
	keptCount := 0
	for host, keys := range keysByHost {
		if !connectedHosts[host] && keptCount < maxAbsentHostRecordCount {
			keptCount += len(keys)
			continue
		}
		for _, key := range keys {
			records.Delete(s.leader, key)
		}
	}
	return err
}
