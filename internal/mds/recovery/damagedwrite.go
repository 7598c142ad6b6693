package recovery

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxDamagedWriteCount allows one failure for damage that the following repair heals.
const maxDamagedWriteCount = 2

// damagedWrites counts the consecutive grants under which client could not write to a damaged block of the source.
type damagedWrites struct {
	client     clientstate.Key
	grantEpoch object.Epoch
	count      int
}

// ReportDamagedWrite precedes ReportWriteErrors, if store has refused a write of client with an I/O error.
// A data server does so for a write that would keep a part of a damaged block.
func (q *grantQueue) ReportDamagedWrite(client clientstate.Key, store object.StoreID) {
	mirror, writes := q.findMirrorOnStore(store), &q.damagedWrites
	if mirror == nil || mirror.Serial != q.Source || !q.IsHeldBy(client) || writes.grantEpoch == q.GrantEpoch {
		return
	}
	if writes.client != client {
		*writes = damagedWrites{client: client}
	}
	writes.grantEpoch = q.GrantEpoch
	writes.count++
}

// checkDamagedWrites refuses the next grant of a client whose write would fail again.
func (q *grantQueue) checkDamagedWrites(client clientstate.Key) error {
	writes := q.damagedWrites
	if writes.client != client || writes.count < maxDamagedWriteCount || writes.grantEpoch != q.GrantEpoch || !q.hasDamagedSource() {
		return nil
	}
	if q.trust.MayHealDamage() {
		return ErrMustWait
	}
	q.damagedWrites = damagedWrites{}
	return ErrDataLost
}
