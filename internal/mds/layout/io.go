package layout

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/tails"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (m *Manager) describeMirrors(locations []recovery.Location, epoch object.Epoch, access filehandle.Access, fileSize uint64) []mirrorio.Mirror {
	mirrors := make([]mirrorio.Mirror, len(locations))
	for index, location := range locations {
		mirrors[index] = mirrorio.Mirror{Address: m.Registry.GetView(location.Store).NFSAddress, Handle: m.signFileHandle(location, epoch, access, fileSize, hostcert.NoCertificate)}
	}
	return mirrors
}

// Read serves a READ that a client sends to the metadata server. data is a prefix of buffer.
func (m *Manager) Read(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, buffer []byte) (data []byte, eof bool, err error) {
	if namespace.IsInSnapshot(file) {
		return m.readSnapshotFile(ctx, client, file, offset, buffer)
	}
	count := uint64(len(buffer))
	var salvage recovery.Salvage
	read := func(entry *filestate.Entry) error {
		clear(buffer) // A file without mirrors, or a hole between surviving ranges, fills nothing.
		var locations []recovery.Location
		var mirrors []mirrorio.Mirror
		if inode, err := m.Namespace.GetInode(file); err == nil && offset+count >= inode.Size {
			if _, err := m.refreshInode(ctx, entry, client); err != nil {
				return err
			}
		}
		err := m.retryUntilAvailable(ctx, entry, func() error {
			inode, err := m.Namespace.GetInode(file)
			if err != nil {
				return err
			}
			size := entry.HiddenTail.LimitSize(client, inode.Size)
			remaining := size - min(size, offset)
			data, eof = buffer[:min(count, remaining)], remaining <= count
			if len(data) > 0 && len(entry.File.Mirrors) > 0 {
				locations, err = m.grantRead(entry)
				salvage = entry.File.PlanSalvage()
				// An epoch from under the lock is below that of any later truncate.
				mirrors = m.describeMirrors(locations, m.Registry.AllocateEpoch(), filehandle.AccessRead, inode.Size)
			}
			return err
		}, nil)
		if err != nil || len(locations) == 0 {
			return err
		}
		return m.readMirrors(ctx, entry, locations, mirrors, offset, data)
	}
	err = m.UpdateFile(file, func(entry *filestate.Entry) error { return m.readAfterHealing(ctx, entry, read) })
	if errors.Is(err, recovery.ErrOnlyRangesSurvive) {
		err = m.readSurvivingRanges(ctx, salvage, offset, data)
	}
	return data, eof, toStatus(err, nfs4.ErrDelay)
}

// readMirrors fills data from one of mirrors, which is parallel to locations. It unlocks entry meanwhile.
func (m *Manager) readMirrors(ctx context.Context, entry *filestate.Entry, locations []recovery.Location, mirrors []mirrorio.Mirror, offset uint64, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	invalidationCount := entry.InvalidationCount
	m.Scheduler.Schedule(entry)
	m.Files.Suspend(entry)
	result, err := m.DataServers.Read(ctx, mirrors, offset, data)
	m.Files.Resume(entry)
	reportReadFailures(ctx, entry.File, locations, result.Failures)
	// The mirror may have been replaced, and have taken a write from a revoked writer since.
	if entry.InvalidationCount != invalidationCount {
		return nfs4.ErrDelay
	}
	if isDamagedOnAll(result.Failures, len(mirrors)) {
		err = m.readAroundDamage(ctx, entry, offset, data)
	} else if err != nil {
		err = nfs4.ErrDelay
	}
	if err == nil {
		m.bytesRead.Add(uint64(len(data)))
	}
	return err
}

// Write serves a WRITE that a client sends to the metadata server. The server
// takes the file's intent like any other writer, for this one write.
func (m *Manager) Write(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error {
	return m.writeData(ctx, client, file, offset, data, false)
}

func (m *Manager) writeData(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte, isUnstable bool) error {
	if offset > object.MaxLength || offset+uint64(len(data)) > object.MaxLength {
		return nfs4.ErrFBig
	}
	if len(data) == 0 {
		return nil
	}
	if m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		return m.writeUnlessPadded(ctx, client, file, offset, data, isUnstable)
	}
	return m.storeData(ctx, client, file, offset, data, isUnstable)
}

func (m *Manager) storeData(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte, isUnstable bool) error {
	endOffset := offset + uint64(len(data))
	for deadline := time.Now().Add(holdTimeout); ; {
		err := m.UpdateFile(file, func(entry *filestate.Entry) error {
			defer tails.TrackPendingWrite(entry, layoutstate.PendingWrite{Offset: offset, EndOffset: endOffset})()
			err := m.writeUnlessLate(ctx, entry, client, offset, data, isUnstable)
			m.marks.RecordWriteResult(entry, client, err)
			if isUnstable && errors.Is(err, recovery.ErrMustWait) && !errors.Is(err, errTailFrozen) {
				entry.HiddenTail.RecordDelayedWrite(time.Now(), client, offset)
			} else if !errors.Is(err, recovery.ErrMustWait) {
				entry.HiddenTail.RecordAnsweredWrite(time.Now(), client, offset)
			}
			return err
		})
		if err == nil && !isUnstable {
			// While it is beyond a hole, no other client has seen this write, so the host may repeat it.
			err = m.UpdateFile(file, func(entry *filestate.Entry) error { return m.tails.AwaitQueuedWrites(entry, endOffset) })
			return toStatus(err, nfs4.ErrDelay)
		}
		if !errors.Is(err, recovery.ErrMustWait) || errors.Is(err, errTooManyWaiters) || time.Now().After(deadline) || ctx.Err() != nil {
			return toStatus(err, nfs4.ErrDelay)
		}
	}
}

// writeOnce returns recovery.ErrMustWait if the write must be repeated under a new intent.
// It returns an *overlapError if a guard protects any of its bytes that are not in verified.
func (m *Manager) writeOnce(ctx context.Context, entry *filestate.Entry, client clientstate.Key, offset uint64, data []byte, isUnstable bool, verified object.RangeSet) error {
	const writer = recovery.ServerWriter
	file := entry.File
	m.marks.ReviewRepetition(entry, client)
	if err := m.checkWriteQuota(entry, client); err != nil && !m.isExemptFromQuota(entry, client, offset+uint64(len(data))) {
		return err
	}
	var grant recovery.Grant
	write := &layoutstate.PendingWrite{Offset: offset, EndOffset: offset + uint64(len(data))}
	err := m.awaitWriteTurn(ctx, entry, client, write, func() (err error) {
		if entry.Layouts[writer] != nil {
			return recovery.ErrMustWait
		}
		if overlap := entry.Barrier.Guards[client].FindOverlap(object.Range{Offset: offset, Length: uint64(len(data))}); overlap.CountBytes() > verified.CountBytes() {
			return &overlapError{overlap}
		}
		var sizeLimit uint64
		// Otherwise the reservation is the holder's, and GrantWrite refuses.
		if !file.HasIntent() {
			if sizeLimit, err = m.reserveSize(entry, client, offset+uint64(len(data))); err != nil {
				return err
			}
		}
		if grant, err = file.GrantWrite(recovery.Intent{Client: writer}, m.getClient(writer).listAvoidedServers()); err == nil {
			file.SetSizeLimit(sizeLimit)
		}
		return err
	})
	if errors.Is(err, syscall.EAGAIN) && m.SleepUnlocked(entry, flushPollInterval) {
		return recovery.ErrMustWait
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	layout := m.addLayout(entry, writer, m.Leader.AllocateID())
	layout.HasWrite, layout.CancelWrite = true, cancel
	defer m.returnModes(entry, writer, nfs4.IOModeAny)

	if dirty := marks.FindDirtyRange(entry, client); dirty != nil {
		dirty.RecordServerWrite(object.Range{Offset: offset, Length: uint64(len(data))})
	}
	m.marks.RecordChange(entry, client, offset, write.EndOffset)
	file.RecordChangedRange(offset, offset+uint64(len(data)))
	m.Scheduler.Schedule(entry)
	if err := m.writeMirrors(ctx, entry, writer, grant, offset, data); err != nil {
		return err
	}
	if m.marks.RecordServerWrite(entry, client, write.EndOffset); !isUnstable {
		marks.RecordServerFlush(entry, client)
	}
	m.tails.RecordWrite(entry, client, offset, offset+uint64(len(data)), isUnstable)
	_, err = m.recordWrite(file, offset+uint64(len(data)), uint64(len(data)), 0, nfs4.CommitBody{LastWrite: object.WritePosition{Epoch: grant.Epoch, Count: 1}})
	return err
}

// writeMirrors writes data under the grant of writer, and records the receipts or the errors. It releases
// the entry's lock meanwhile. It returns recovery.ErrMustWait if the write must be repeated under a new grant.
func (m *Manager) writeMirrors(ctx context.Context, entry *filestate.Entry, writer clientstate.Key, grant recovery.Grant, offset uint64, data []byte) error {
	file := entry.File
	m.Files.Suspend(entry)
	sequences := make([]object.SignedSequence, len(grant.Mirrors))
	err := m.Leader.WaitDurable(ctx)
	if err == nil {
		err = m.DataServers.WriteWithSequences(ctx, m.describeMirrors(grant.Mirrors, grant.Epoch, filehandle.AccessReadWrite, 0), offset, data, sequences)
	}
	m.Files.Resume(entry)

	if err == nil && file.IsHeldBy(writer) && file.GrantEpoch == grant.Epoch {
		receipts := make(nfs4.Receipts, len(sequences))
		for index, location := range grant.Mirrors {
			receipts[index] = nfs4.Receipt{Device: layoutstate.MakeDeviceID(location.Store, location.Boot), Sequence: sequences[index]}
		}
		if m.recordReceipts(entry, receipts) != nil {
			return recovery.ErrMustWait
		}
		m.bytesWritten.Add(uint64(len(data)))
		return nil
	}
	var mirrorErr *mirrorio.Error
	if errors.As(err, &mirrorErr) {
		var deviceErrors []nfs4.DeviceError
		for _, failure := range mirrorErr.Failures {
			location := grant.Mirrors[failure.MirrorIndex]
			deviceErrors = append(deviceErrors, failure.ToDeviceError(layoutstate.MakeDeviceID(location.Store, location.Boot)))
		}
		m.recordReport(entry, writer, deviceErrors)
	}
	return recovery.ErrMustWait
}
