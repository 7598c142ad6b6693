package session

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxReferringCallCount keeps a callback within the usual size limit of a backchannel.
const maxReferringCallCount = 64

// NoteLayoutGet must precede the grant of a layout of file. Recalls of the file
// then refer to this request (RFC 8881 section 2.10.6.3). Without that, Linux
// answers a recall that overtakes the reply with NFS4ERR_NOMATCHING_LAYOUT, and
// then uses a layout that the server has forgotten.
func (r *Request) NoteLayoutGet(file object.FileID) {
	r.slot.layoutSequenceID.Store(r.slot.sequenceID)
	r.slot.layoutFile.Store(uint64(file))
}

// listReferringCalls returns the requests for a layout of file whose replies the
// client may not have processed.
func (c *client) listReferringCalls(file object.FileID) (lists []nfs4.ReferringCallList) {
	callCount := 0
	for _, s := range c.getSessions() {
		list := nfs4.ReferringCallList{SessionID: s.id}
		for id := range s.slots {
			if slot := &s.slots[id]; slot.layoutFile.Load() == uint64(file) && callCount < maxReferringCallCount {
				list.Calls = append(list.Calls, nfs4.ReferringCall{SequenceID: slot.layoutSequenceID.Load(), SlotID: uint32(id)})
				callCount++
			}
		}
		if len(list.Calls) > 0 {
			lists = append(lists, list)
		}
	}
	return lists
}
