package fsclient

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// fileState is the client's state of one file, shared by all its Files.
//
// It is a state machine. Whoever changes it calls advanceAndUnlock, which starts
// whatever request has become possible; each reply is another change. No
// goroutine exists for an idle file, and no reply is awaited under the mutex.
// Unless they say otherwise, its methods require the mutex.
type fileState struct {
	client *Client
	handle Handle
	putFH  nfs4.PutFHArgs
	// remindedChange is that of the latest coherence.PushReminder, or 0 after awaitPushes.
	remindedChange atomic.Uint64
	// pushRecoveryCount is Client.CountRecoveries at the oldest push for which remindedChange stands.
	pushRecoveryCount atomic.Uint64

	mutex     sync.Mutex
	waiters   waiterList
	id        uint64
	opens     []*File
	isRemoved bool

	// version is the newest that the server has reported. validatedAt is the time of the last report.
	version     fileVersion
	validatedAt time.Time
	// invalidationCount counts the calls of invalidate. Until revalidatedCount equals it, each read must ask again,
	// because any other report may answer a request from before the invalidation.
	invalidationCount, revalidatedCount uint64
	// remoteChange is the change attribute of the latest version in which another client may have changed the data.
	remoteChange uint64
	// wereAttributesRead means that an open or a stat has followed the latest commit.
	wereAttributesRead bool
	// dataGeneration increases whenever data that was read ahead may be out of date.
	dataGeneration uint64
	// truncateCount increases whenever a version reports a size below version.size.
	truncateCount uint64
	// grantTime is when the latest read-write layout arrived, in Unix nanoseconds.
	grantTime int64

	writes  writeState
	layouts layoutState
	reports []*errorReport
	locks   lockState
	// update is the request in progress that commits, returns or closes.
	update fileUpdate
}

// fileVersion holds the attributes that tell whether a file's data changed.
type fileVersion struct {
	change, size uint64
	// The times are only reported to the application.
	modifyTime, changeTime time.Time
}

var getVersionArgs = &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrSize, nfs4.AttrTimeMetadata, nfs4.AttrTimeModify)}

func decodeVersion(wire *nfs4.Attributes) fileVersion {
	return fileVersion{wire.Change, wire.Size, decodeTime(wire.TimeModify), decodeTime(wire.TimeMetadata)}
}

func newFileState(client *Client, handle Handle) *fileState {
	s := &fileState{client: client, handle: handle, putFH: nfs4.PutFHArgs{FileHandle: nfs4.FileHandle(handle)}}
	s.update.state = s
	return s
}

func (s *fileState) advanceAndUnlock() {
	s.advance()
	s.mutex.Unlock()
}

// advance starts every request that is due, and wakes the waiters.
func (s *fileState) advance() {
	isClosed := s.client.lifetime.Err() != nil
	if !isClosed && !s.isRemoved {
		s.closeLostOpens()
		s.advanceRelease()
		s.startLayoutFetches()
		s.startWrites()
		s.startUpdate()
		s.removeIfUnused()
	}
	if isClosed {
		s.waiters.wakeThrough(math.MaxUint64)
	} else {
		s.waiters.wakeThrough(s.writes.log.GetRemoved())
	}
}

func (s *fileState) isUnused() bool {
	return len(s.opens) == 0 && !s.layouts.isReleasing && !s.update.isActive
}

func (s *fileState) removeIfUnused() {
	if !s.isUnused() {
		return
	}
	s.dropLayouts()
	s.writes.stopTimer()
	s.isRemoved = true
	s.client.files.remove(s.handle)
}

// findOpen returns an open whose stateid permits access, or nil.
func (s *fileState) findOpen(access nfs4.ShareAccess) *File {
	index := slices.IndexFunc(s.opens, func(f *File) bool { return f.getGrantedAccess()&access != 0 && !f.isStateLost && !f.wasCloseSent })
	if index < 0 {
		index = slices.IndexFunc(s.opens, func(f *File) bool { return f.getGrantedAccess()&access != 0 && !f.isStateLost })
	}
	if index < 0 {
		return nil
	}
	return s.opens[index]
}

// getSize returns the size of the file including unsaved writes.
func (s *fileState) getSize() uint64 { return max(s.version.size, s.writes.log.GetEnd()) }

// applyOwnVersion records the version that resulted from this client's write.
func (s *fileState) applyOwnVersion(version fileVersion) {
	if l := &s.layouts; version.change > s.version.change && (l.write == nil || l.isReleasing || !l.write.isVersionKnown) {
		s.remoteChange = version.change
	}
	if version.change >= s.version.change {
		if version.size < s.version.size {
			s.truncateCount++
		}
		s.version, s.validatedAt = version, time.Now()
	}
}

// applyVersion records a version that any client may have caused.
func (s *fileState) applyVersion(version fileVersion) {
	if version.change > s.version.change {
		s.recordPossibleChange()
	}
	s.applyOwnVersion(version)
}

// recordPossibleChange records that another client may have written, even under a layout that excludes
// one of our mirrors. If the recall did not reach us, our read layout is out of date. The
// server reveals no version to the holder of a revoked read-write layout.
func (s *fileState) recordPossibleChange() {
	s.dataGeneration++
	s.dropReadLayout()
	if s.writes.log.GetRecordCount() > 0 && (s.layouts.write == nil || s.layouts.isReleasing) {
		s.writes.isInDoubt = true
	}
}

// mergeAttributes records attributes from the server, and then amends them with
// what the client knows beyond them.
func (s *fileState) mergeAttributes(attributes *Attributes) {
	if s.id == 0 {
		s.id = attributes.FileID
	}
	s.wereAttributesRead = true
	s.applyVersion(fileVersion{attributes.Change, attributes.Size, attributes.ModifyTime, attributes.ChangeTime})
	holeBytes := attributes.Size - min(attributes.SpaceUsed, attributes.Size)
	attributes.Size, attributes.ModifyTime, attributes.ChangeTime = s.getSize(), s.version.modifyTime, s.version.changeTime
	attributes.SpaceUsed = max(attributes.SpaceUsed, attributes.Size-min(holeBytes, attributes.Size))
	if writeTime := s.writes.log.GetWriteTime(); writeTime != 0 {
		attributes.ModifyTime = time.Unix(0, writeTime)
		if attributes.ModifyTime.After(attributes.ChangeTime) {
			attributes.ChangeTime = attributes.ModifyTime
		}
	}
}

// invalidate makes the next read fetch the size and the data again.
func (s *fileState) invalidate() {
	s.dataGeneration++
	s.invalidationCount++
}

// revalidate fetches the file's attributes. It releases the mutex meanwhile.
func (s *fileState) revalidate(ctx context.Context) error {
	getAttributes := s.client.GetAttributes
	if s.layouts.write != nil && !s.layouts.write.isSizeKnown {
		// The offset of an append must not depend on the clocks, as the cache's lease does.
		getAttributes = s.client.fetchAttributes
	}
	invalidationCount := s.invalidationCount
	s.mutex.Unlock()
	_, err := getAttributes(ctx, s.handle)
	s.mutex.Lock()
	if err == nil {
		s.revalidatedCount = max(s.revalidatedCount, invalidationCount)
	}
	return err
}

// failOpens discards the unsaved writes, and makes all I/O of the present opens fail with err.
func (s *fileState) failOpens(err error) {
	s.discardUnsaved(err)
	for _, file := range s.opens {
		if file.err == nil {
			file.err = err
		}
	}
}
