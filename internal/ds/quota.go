package ds

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// reservation is the part of a quota that one layout of a Linux host may use. Its zero value admits every write.
type reservation struct {
	isRequired bool
	// sizeLimit is the highest size that the MDS has reserved since the latest release.
	sizeLimit    uint64
	releaseCount uint64
	// admittedLength is the highest end offset of an admitted write.
	admittedLength uint64
	// delayedLength is the highest end offset of a write that the host was told to repeat, until that has a result.
	delayedLength uint64
}

// tryAdmit reports whether a write that ends at endOffset may be stored.
func (r *reservation) tryAdmit(endOffset, fileSize uint64) bool {
	if r.isRequired && endOffset > max(r.sizeLimit, r.admittedLength, fileSize) {
		return false
	}
	r.admittedLength = max(r.admittedLength, endOffset)
	return true
}

// releaseReservation gives up the bytes that no write has used.
func (f *flush) releaseReservation() {
	r := &f.reservation
	r.isRequired, r.sizeLimit = true, 0
	r.releaseCount++
	if f.requestCount == 0 {
		r.admittedLength = min(r.admittedLength, f.content.GetLength()) // An admitted write can have failed.
	}
}

// admitWrite precedes a Linux host's write that ends at endOffset. It returns errWriteFailed if the quota lacks the bytes.
func (s *server) admitWrite(ctx context.Context, request *rpc.Request, handle filehandle.Handle, endOffset uint64) (err error) {
	var reply object.IndirectResult
	var releaseCount uint64
	for {
		isAdmitted := false
		s.flushes.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
			r := &f.reservation
			r.isRequired = r.isRequired || object.NeedsReservation(request.Credential.UID)
			if r.releaseCount == releaseCount {
				r.sizeLimit = max(r.sizeLimit, reply.Size)
			}
			releaseCount = r.releaseCount
			isAdmitted = err == nil && r.tryAdmit(endOffset, handle.FileSize)
			if errors.Is(err, nfs3.ErrJukebox) {
				r.delayedLength = max(r.delayedLength, endOffset)
			} else if (isAdmitted || err != nil) && endOffset >= r.delayedLength {
				r.delayedLength = 0
			}
		})
		if isAdmitted || err != nil || s.config.ExecuteIndirectCall == nil {
			return err
		}
		if _, err = s.store.CheckAccess(handle.Object, convertToAccess(handle)); err == nil {
			reply, err = s.passToMDS(ctx, request, handle, fencing.ErrFenced, object.IndirectCall{Procedure: object.IndirectReserve, EndOffset: endOffset})
		}
	}
}
