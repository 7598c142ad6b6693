package nfsserver

import (
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// undeliveredGrants holds the write grants that a restart has lost together with the reply to their
// OPEN. The client knows neither the open nor the filehandle, so it cannot reclaim the intent. It
// does retransmit the request on the lost session, which proves that it never had the layout.
// It does so only once, so the proof is stored until its reclaim is complete.
type undeliveredGrants struct {
	leader        *metastore.Leader
	mutex         sync.Mutex
	filesByClient map[clientstate.Key][]object.FileID
}

func makeUndeliveredGrantKey(client clientstate.Key, file object.FileID) []byte {
	return records.MakeKey(records.PrefixUndeliveredGrant, uint64(client), uint64(file))
}

func (u *undeliveredGrants) loadRecords(leader *metastore.Leader, isInGrace func(clientstate.Key) bool) error {
	u.leader, u.filesByClient = leader, map[clientstate.Key][]object.FileID{}
	return records.ScanKeys(leader, records.MakeKey(records.PrefixUndeliveredGrant), nil, func(key, _ []byte) bool {
		if client := clientstate.Key(records.GetKeyField(key, 0)); isInGrace(client) {
			u.filesByClient[client] = append(u.filesByClient[client], object.FileID(records.GetKeyField(key, 1)))
		} else {
			records.Delete(leader, key)
		}
		return true
	})
}

func (u *undeliveredGrants) addFile(client clientstate.Key, file object.FileID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !slices.Contains(u.filesByClient[client], file) {
		u.filesByClient[client] = append(u.filesByClient[client], file)
		var batch metastore.Batch
		batch.Set(makeUndeliveredGrantKey(client, file), nil)
		u.leader.Submit(&batch)
	}
}

// takeFiles passes each file of client to release, and then deletes its record.
func (u *undeliveredGrants) takeFiles(client clientstate.Key, release func(object.FileID)) {
	u.mutex.Lock()
	files := u.filesByClient[client]
	delete(u.filesByClient, client)
	u.mutex.Unlock()
	for _, file := range files {
		release(file)
		records.Delete(u.leader, makeUndeliveredGrantKey(client, file))
	}
}

// isOpenWithGrant reports whether the compound has an OPEN and then asks for a read-write layout.
func (c *compound) isOpenWithGrant() bool {
	hasOpen := false
	for _, op := range c.operations {
		hasOpen = hasOpen || op.opcode == nfs4.OpOpen
		if args, isLayoutGet := op.args.(*nfs4.LayoutGetArgs); isLayoutGet && args.IOMode == nfs4.IOModeReadWrite {
			return hasOpen
		}
	}
	return false
}

// recordOpenWithGrant precedes a grant on file. Batches commit in order, so an intent is never durable without the record.
func (c *compound) recordOpenWithGrant(file object.FileID) {
	if !c.hasReplayRecord && c.isOpenWithGrant() {
		records.Set(c.leader, makeReplayKey(c.sequence), c.newReplayRecord(file))
	}
}

// returnUndeliveredGrants spares the intents of files that the client has reclaimed through another
// open, because it may have written under an earlier layout.
func (c *compound) returnUndeliveredGrants() {
	c.undeliveredGrants.takeFiles(c.client, func(file object.FileID) {
		if c.opens.GetAccess(c.client, file)&openstate.ShareWrite == 0 {
			c.layouts.ReturnUndeliveredGrant(c.client, file)
		}
	})
}
