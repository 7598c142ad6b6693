package fsclient

import (
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// writeChain sends chain to the mirrors of current. It runs without the mutex.
func (s *fileState) writeChain(current *layout, chain writeback.Chain) {
	extents := make([]nfs3.Extent, len(chain.Writes))
	for index, started := range chain.Writes {
		extents[index] = nfs3.Extent{Offset: started.Offset, Data: started.Data}
	}
	sequences := make([]object.SignedSequence, len(current.mirrors))
	reachedCount := len(extents)
	var err error
	if chain.IsAppend {
		reachedCount, err = s.client.dataServers.WriteSeries(current.ctx, current.mirrors, extents, sequences)
	} else {
		err = s.client.dataServers.WriteVector(current.ctx, current.mirrors, extents, sequences)
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	for index, finished := range chain.Writes {
		result := writeback.Written
		if index >= reachedCount {
			result = writeback.Refused
		} else if err != nil {
			result = writeback.Unknown
		}
		s.writes.log.FinishWrite(finished.Sequence, result)
	}
	s.recordWriteOutcome(current, sequences, err)
}
