package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// SharingQuery asks how much of a clone each possible target of its repair already stores.
type SharingQuery struct {
	Placement
	Source    Location
	DataBytes uint64
}

// FindSharingQuery reports whether the repair of a clone has stalled because no server has room for its whole size.
func (p *repairPlanner) FindSharingQuery() (_ SharingQuery, isNeeded bool) {
	source := p.findMirrorBySerial(p.Source)
	if p.Evidence == 0 || p.missingTarget == nil || p.missingTarget.Origin == 0 || p.missingTarget.RequiredBytes == 0 || source == nil {
		return SharingQuery{}, false
	}
	return SharingQuery{Placement: *p.missingTarget, Source: p.Locate(source), DataBytes: p.placer.dataBytes}, true
}

// ApplySharing records the answer to query, unless the file has changed its size since.
func (p *repairPlanner) ApplySharing(query SharingQuery, sharedBytesByStore map[object.StoreID]uint64) {
	if p.missingTarget != nil && query.DataBytes == p.placer.dataBytes {
		p.placer.sharedBytesByStore, p.missingTarget.SharedBytesByStore = sharedBytesByStore, sharedBytesByStore
	}
}
