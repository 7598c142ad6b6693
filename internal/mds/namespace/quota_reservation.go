package namespace

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A reservation includes extra bytes, so that most writes need no request. They equal
// the file's size within these bounds, so a stream asks again each time that it has doubled.
const (
	minExtraBytes = 1 << 20
	maxExtraBytes = 256 << 20
	// The nth reservation of a quota takes at most 1/(extraShareDivisor*n) of the unreserved
	// bytes as extra bytes. Those of 25,000 idle writers then leave half of them.
	extraShareDivisor = 16
)

// NoSizeLimit is the size limit of a file whose quota, if any, limits no bytes.
const NoSizeLimit = 0

// reservation lets one file grow to sizeLimit. The zero value reserves nothing.
type reservation struct {
	quota     *quota
	sizeLimit uint64
	// byteCount is the growth that remained when the reservation was made. A commit does not
	// lower it, so committed growth counts twice, which can only cause an unnecessary recall.
	byteCount uint64
	// successorLimit is the part of sizeLimit that another writer of the file got while the quota was overcommitted,
	// or zero. successorByteCount is to it what byteCount is to sizeLimit.
	successorLimit, successorByteCount uint64
	// isUsed means that the mirrors have admitted writes up to sizeLimit, so a recall frees nothing.
	isUsed bool
}

// reservationTable holds the bytes that writers may store without asking.
//
// Invariant: no reservation raises quota.usedBytes plus quota.reservedBytes above the
// limit. The caller serializes the calls for one file with the changes of its size.
//
// A lowered limit leaves the quota overcommitted for as long as a revoked writer keeps its reservation. The file's next
// writer, its successor, then gets a part of that reservation, and the invariant holds for quota.successorBytes instead.
type reservationTable struct {
	// byFile maps an object.FileID to its reservation.
	byFile      sync.Map
	isRestoring atomic.Bool
	// recallRequests has a value while some quota.needsRecall is set.
	recallRequests chan struct{}
}

func (table *reservationTable) findReservation(id object.FileID) reservation {
	value, _ := table.byFile.Load(id)
	found, _ := value.(reservation)
	return found
}

// setReservation replaces the reservation of inode, and keeps its successorLimit up to sizeLimit. It needs q.admissionMutex.
func (table *reservationTable) setReservation(q *quota, inode *Inode, sizeLimit uint64) {
	table.setLimits(q, inode, sizeLimit, min(sizeLimit, table.findReservation(inode.ID).successorLimit))
}

// setLimits replaces the reservation of inode. It needs q.admissionMutex.
func (table *reservationTable) setLimits(q *quota, inode *Inode, sizeLimit, successorLimit uint64) {
	table.removeReservation(inode.ID)
	added := reservation{
		quota: q, sizeLimit: sizeLimit, byteCount: subtractSaturating(sizeLimit, inode.Size),
		successorLimit: successorLimit, successorByteCount: subtractSaturating(successorLimit, inode.Size),
	}
	table.byFile.Store(inode.ID, added)
	q.reservedBytes.Add(added.byteCount)
	q.successorBytes.Add(added.successorByteCount)
	q.reservationCount.Add(1)
}

func (table *reservationTable) removeReservation(id object.FileID) {
	if removed := table.findReservation(id); removed.quota != nil {
		table.byFile.Delete(id)
		removed.quota.reservedBytes.Add(-removed.byteCount)
		removed.quota.successorBytes.Add(-removed.successorByteCount)
		removed.quota.reservationCount.Add(-1)
	}
}

func (table *reservationTable) requestRecall(q *quota) {
	q.needsRecall.Store(true)
	select {
	case table.recallRequests <- struct{}{}:
	default:
	}
}

func subtractSaturating(a, b uint64) uint64 { return a - min(a, b) }

// countUnreserved returns the bytes of q that are neither used nor in reservedTotal, once ownByteCount of
// the latter are released. It needs q.admissionMutex.
func (table *quotaTable) countUnreserved(q *quota, reservedTotal *atomic.Uint64, ownByteCount uint64) (unreservedBytes uint64, isKnown bool) {
	// Both totals are too low at the start of a term.
	if table.reservations.isRestoring.Load() || !table.hasSettled.Load() {
		return 0, false
	}
	// Growth is charged before its reservation ends, so this order of the loads misses no byte.
	reservedBytes := reservedTotal.Load() - ownByteCount
	return subtractSaturating(subtractSaturating(q.record.Load().limit.Bytes, reservedBytes), q.usedBytes.Load()), true
}

// checkUnreserved returns the result of countUnreserved. If that is less than byteCount, it returns EAGAIN
// and has the writers recalled, which frees the bytes that they have not used.
func (table *quotaTable) checkUnreserved(q *quota, reservedTotal *atomic.Uint64, byteCount, ownByteCount uint64) (unreservedBytes uint64, err error) {
	unreservedBytes, isKnown := table.countUnreserved(q, reservedTotal, ownByteCount)
	if byteCount <= unreservedBytes {
		return unreservedBytes, nil
	}
	if isKnown {
		table.reservations.requestRecall(q)
	}
	return 0, syscall.EAGAIN
}

// ReserveQuota returns the size up to which a writer of file id may write, or NoSizeLimit. That is
// below desiredSize only if the quota does not allow it, and is never below grantedSize, the unreleased earlier result for that writer.
// EAGAIN means that other reservations or removed files prevent the answer, and EDQUOT that the file must stay empty.
// The result covers acceptedSize even beyond the limit, because the writer has accepted those writes before the limit applied.
func (n *Namespace) ReserveQuota(id object.FileID, desiredSize, acceptedSize, grantedSize uint64) (sizeLimit uint64, err error) {
	inode, q := n.findByteLimit(id)
	held := n.quotas.reservations.findReservation(id)
	if held.quota != q {
		n.ReleaseQuota(id)
		held = reservation{}
	}
	if q == nil {
		return NoSizeLimit, nil
	}
	q.admissionMutex.Lock()
	defer q.admissionMutex.Unlock()
	ownedSize := max(inode.Size, held.sizeLimit)
	if acceptedSize > ownedSize {
		n.quotas.reservations.setReservation(q, &inode, acceptedSize)
		held, ownedSize = n.quotas.reservations.findReservation(id), acceptedSize
	}
	reservedSize, writerSize := ownedSize, max(inode.Size, acceptedSize, grantedSize)
	unreservedBytes, _ := n.quotas.countUnreserved(q, &q.reservedBytes, held.byteCount)
	isSuccessor := writerSize < reservedSize && unreservedBytes < reservedSize-inode.Size
	if isSuccessor {
		ownedSize = writerSize
	}
	checkGrowth := func() error {
		return q.checkSpaceAfterCloses(QuotaAmount{Bytes: subtractSaturating(desiredSize, inode.Size)})
	}
	if err = checkGrowth(); errors.Is(err, syscall.EDQUOT) || err != nil && desiredSize <= ownedSize {
		// Shorter writes may still fit, and a layout cannot be empty.
		if desiredSize, err = 1, nil; ownedSize == 0 {
			err = checkGrowth()
		}
	}
	if err != nil {
		return 0, err
	}
	if isSuccessor && desiredSize <= reservedSize {
		return n.quotas.reserveForSuccessor(held, &inode, desiredSize, ownedSize)
	}
	addedBytes := subtractSaturating(desiredSize, reservedSize)
	committedBytes := subtractSaturating(held.byteCount, reservedSize-inode.Size)
	if unreservedBytes, err = n.quotas.checkUnreserved(q, &q.reservedBytes, addedBytes, committedBytes); err != nil {
		return 0, err
	}
	sizeLimit = max(reservedSize, q.addExtraBytes(max(desiredSize, inode.Size), unreservedBytes-addedBytes))
	n.quotas.reservations.setReservation(q, &inode, sizeLimit)
	return sizeLimit, nil
}

// reserveForSuccessor returns a size limit between ownedSize and held.sizeLimit that reaches desiredSize, or EAGAIN.
// It needs the admissionMutex of held.quota.
func (table *quotaTable) reserveForSuccessor(held reservation, inode *Inode, desiredSize, ownedSize uint64) (sizeLimit uint64, err error) {
	q, sizeLimit := held.quota, ownedSize
	if desiredSize > ownedSize {
		growthBytes := desiredSize - inode.Size
		unreservedBytes, err := table.checkUnreserved(q, &q.successorBytes, growthBytes, held.successorByteCount)
		if err != nil {
			return 0, err
		}
		sizeLimit = min(held.sizeLimit, q.addExtraBytes(desiredSize, unreservedBytes-growthBytes))
	}
	// A revoked successor may still use held.successorLimit.
	table.reservations.setLimits(q, inode, held.sizeLimit, max(sizeLimit, held.successorLimit))
	return sizeLimit, nil
}

// addExtraBytes returns the size limit for a writer that needs size, and leaves unreservedBytes.
func (q *quota) addExtraBytes(size, unreservedBytes uint64) uint64 {
	share := unreservedBytes / uint64(extraShareDivisor*(q.reservationCount.Load()+1))
	return size + min(max(size, minExtraBytes), maxExtraBytes, share)
}

// ReserveQuotaGrowth reserves what inode needs to grow to size, or returns EDQUOT or EAGAIN. The
// change function of Update may call it.
func (n *Namespace) ReserveQuotaGrowth(inode *Inode, size uint64) error {
	q := n.quotas.find(inode.quota.id)
	if !q.hasByteLimit() || size <= inode.Size {
		return nil
	}
	q.admissionMutex.Lock()
	defer q.admissionMutex.Unlock()
	// A revoked writer's reservation of the same file covers a part of the growth.
	held := n.quotas.reservations.findReservation(inode.ID)
	if held.quota != q {
		held = reservation{}
	}
	if err := q.checkSpaceAfterCloses(QuotaAmount{Bytes: size - inode.Size}); err != nil {
		return err
	}
	_, err := n.quotas.checkUnreserved(q, &q.reservedBytes, size-inode.Size, held.byteCount)
	if err == nil {
		n.quotas.reservations.setReservation(q, inode, max(size, held.sizeLimit))
	}
	return err
}

// ReleaseQuota ends the reservation of file id, if it has one.
func (n *Namespace) ReleaseQuota(id object.FileID) { n.quotas.reservations.removeReservation(id) }

// GetReservedSize returns the size to which the reservation of file id lets it grow, or NoSizeLimit, and the successors' part of that.
func (n *Namespace) GetReservedSize(id object.FileID) (sizeLimit, successorLimit uint64) {
	held := n.quotas.reservations.findReservation(id)
	return held.sizeLimit, held.successorLimit
}

// LowerReservation frees the reserved bytes that file id does not need to grow to sizeLimit, and those of its successors beyond successorLimit.
// The file must not have shrunk.
func (n *Namespace) LowerReservation(id object.FileID, sizeLimit, successorLimit uint64) {
	held := n.quotas.reservations.findReservation(id)
	inode, q := n.findByteLimit(id)
	if q == nil || q != held.quota {
		n.ReleaseQuota(id)
		return
	}
	q.admissionMutex.Lock()
	defer q.admissionMutex.Unlock()
	n.quotas.reservations.setLimits(q, &inode, min(held.sizeLimit, sizeLimit), min(held.successorLimit, successorLimit))
}

// LacksReservation reports whether file id is under a byte limit in which it has no reservation.
func (n *Namespace) LacksReservation(id object.FileID) bool {
	_, q := n.findByteLimit(id)
	return q != nil && n.quotas.reservations.findReservation(id).quota != q
}

// SetRestoringReservations makes growth wait while the caller has more calls of RestoreReservation to make.
func (n *Namespace) SetRestoringReservations(isRestoring bool) {
	n.quotas.reservations.isRestoring.Store(isRestoring)
}

// RestoreReservation records a result of ReserveQuota from an earlier term, unless file id has a newer one.
func (n *Namespace) RestoreReservation(id object.FileID, sizeLimit uint64) {
	if sizeLimit != NoSizeLimit && n.quotas.reservations.findReservation(id).quota == nil {
		n.ReplaceReservation(id, sizeLimit)
	}
}

// ReplaceReservation lets file id grow to sizeLimit and no further, whether or not its quota has the bytes.
func (n *Namespace) ReplaceReservation(id object.FileID, sizeLimit uint64) {
	if inode, q := n.findByteLimit(id); q != nil {
		q.admissionMutex.Lock()
		defer q.admissionMutex.Unlock()
		n.quotas.reservations.setReservation(q, &inode, sizeLimit)
	}
}

// MarkReservationUsed records that the writer of file id has written up to its size limit.
func (n *Namespace) MarkReservationUsed(id object.FileID) {
	if held := n.quotas.reservations.findReservation(id); held.quota != nil {
		used := held
		used.isUsed = true
		n.quotas.reservations.byFile.CompareAndSwap(id, held, used)
	}
}

// IsQuotaExhausted reports whether file id cannot grow to size once the used reservations of the other files are charged.
func (n *Namespace) IsQuotaExhausted(id object.FileID, size uint64) bool {
	inode, q := n.findByteLimit(id)
	if q == nil {
		return false
	}
	usedBytes, addedBytes := q.usedBytes.Load(), subtractSaturating(size, inode.Size)
	for otherID, value := range n.quotas.reservations.byFile.Range {
		if held := value.(reservation); otherID != id && held.quota == q && held.isUsed {
			if other, err := n.GetInode(otherID.(object.FileID)); err == nil {
				addedBytes += subtractSaturating(held.sizeLimit, other.Size)
			}
		}
	}
	// Growth that was charged meanwhile would count twice.
	return errors.Is(q.checkSpaceAfterCloses(QuotaAmount{Bytes: addedBytes}), syscall.EDQUOT) && q.usedBytes.Load() == usedBytes
}

// AwaitQuotaRecalls returns the files whose reservations must end, once there is a request for that.
func (n *Namespace) AwaitQuotaRecalls(ctx context.Context) (files []object.FileID, err error) {
	select {
	case <-n.quotas.reservations.recallRequests:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	needsRecall := map[*quota]bool{}
	for _, q := range n.quotas.getAll() {
		needsRecall[q] = q.needsRecall.Swap(false)
	}
	for id, value := range n.quotas.reservations.byFile.Range {
		if held := value.(reservation); needsRecall[held.quota] && held.byteCount > 0 {
			files = append(files, id.(object.FileID))
		}
	}
	return files, nil
}
