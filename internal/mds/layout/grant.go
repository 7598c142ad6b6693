package layout

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Data servers check the signed filehandle and ignore these synthetic IDs
// (RFC 8435 section 2.2), but clients need values to send.
const (
	writerUser    = "19452"
	readerUser    = "19453"
	maxDeviceIO   = 1 << 20
	topEfficiency = 255
)

const (
	// minimumLayoutBytes is the encoded size of a layout with two mirrors, rounded down.
	minimumLayoutBytes = 256
	// maxBytesPerMirror is above the encoded size of a layout with one mirror.
	maxBytesPerMirror = 256
)

// deviceNotifications are the notifications that RFC 8881 section 20.12 defines.
var deviceNotifications = nfs4.NewBitmap(nfs4.NotifyDeviceChange, nfs4.NotifyDeviceDelete)

// HasOfflineMirror reports whether the server of one of the mirrors of file is down.
func (m *Manager) HasOfflineMirror(file object.FileID) (hasOffline bool) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		hasOffline = slices.ContainsFunc(entry.File.Mirrors, func(mirror recovery.Mirror) bool {
			return m.Registry.GetView(mirror.Store).State == recovery.ServerDown
		})
	})
	return hasOffline
}

// GetLayout grants a layout of the whole file, because Linux misdirects writes under a layout
// of part of a mirrored file. Only for the Go client, a quota can limit its length.
// I/O under the layout counts for the usage.Account of ctx.
func (m *Manager) GetLayout(ctx context.Context, client clientstate.Key, file object.FileID, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	if err := checkLayoutGetArgs(args); err != nil {
		return nil, err
	}
	if namespace.IsInSnapshot(file) {
		return m.getSnapshotLayout(ctx, client, file, args)
	}
	entry, err := m.Files.Lock(file)
	if err != nil {
		return nil, err
	}
	defer m.unlock(entry)
	if _, isReturned := m.getClient(client).returnedLayouts.Load(parseStateID(args.StateID)); isReturned {
		return nil, nfs4.ErrOldStateID
	}
	hasLayoutStateID := parseStateID(args.StateID) != 0
	// Only a request with the layout's own stateid tells the client that the layout has ended.
	// A Go writer returns its layout as soon as the recall arrives, and would lose its unsaved writes here.
	isGoWriter := entry.File.IsHeldBy(client) && entry.File.Intent.UsesWriteBack
	if hasLayoutStateID && !isGoWriter && isRecallStalled(findLayout(entry, client, args.StateID)) {
		m.marks.RecordLostReturn(entry, client)
		m.abandonLayout(entry, client)
	}
	if hasLayoutStateID && findLayout(entry, client, args.StateID) == nil {
		return nil, nfs4.ErrBadStateID
	}
	if entry.Layouts[client] == nil && m.getClient(client).hasReachedLayoutLimit() && m.canRefuseFlush(entry, client) {
		return nil, nfs4.ErrLayoutUnavailable
	}

	var body nfs4.FlexFilesLayout
	var layoutID uint64
	length := nfs4.LengthToEOF
	var linuxGrant *flushbarrier.Grant
	retryStatus := nfs4.ErrLayoutTryLater
	profile := m.Sessions.GetProfile(client)
	isLinux := profile.Has(clientstate.UsesKernelLayoutDriver)
	// Linux asks for the whole file in an OPEN, and for a range when it has data to read or write.
	isInLinuxOpen := isLinux && args.Length == nfs4.LengthToEOF
	// A client returns a recalled layout only after its LAYOUTGET has been answered.
	checkRecall := func() error {
		if layout := entry.Layouts[client]; layout == nil {
			layoutID = m.Leader.AllocateID()
		} else if layoutID = layout.ID; layout.Returned != nil {
			return nfs4.ErrRecallConflict
		} else if isInLinuxOpen && !hasLayoutStateID {
			// Linux may discard this grant, or use it after the return of the existing layout.
			return nfs4.ErrLayoutTryLater
		}
		return nil
	}
	if args.IOMode == nfs4.IOModeReadWrite {
		isFlushing := isLinux && !isInLinuxOpen
		if isFlushing && m.marks.GetContinuation(client, file) == marks.ContinuesConnecting && flushquery.FindLayoutGrant(entry, client) == nil {
			// One mirror makes the flush start again before it connects to any.
			m.marks.RecordFlushResult(entry, client, nil)
			return m.grantIndirectLayout(ctx, entry, client)
		}
		if isLinux && m.isContended(entry, client) {
			if isFlushing {
				return m.divertFlush(ctx, entry, client)
			}
			return nil, nfs4.ErrLayoutTryLater
		}
		if isFlushing {
			// After two lease periods of NFS4ERR_LAYOUTTRYLATER, Linux acts as if it were refused.
			retryStatus = nfs4.ErrDelay
		}
		err = m.awaitChange(ctx, entry, client, client, func() error {
			if err := checkRecall(); err != nil {
				return err
			}
			if isFlushing && hasCrossedWriteGrant(entry, client, args.StateID) {
				return errCrossedGrant
			}
			if entry.Barrier.IndirectGrants[client] != nil {
				return errFlushInterrupted // A concurrent LAYOUTGET of the host has been diverted.
			}
			if isLinux && !entry.File.IsHeldBy(client) && entry.Barrier.NeedsWriteRanges(client) {
				return errFlushInterrupted
			}
			intent := recovery.Intent{
				Client: client, LayoutID: layoutID,
				SavesWithoutCommit: profile.Has(clientstate.FlushesPageCache), UsesWriteBack: profile.Has(clientstate.UsesWriteBack),
			}
			holder, err := m.getCertificate(client)
			if err != nil {
				return err
			}
			sizeLimit, err := m.chooseSizeLimit(entry, intent, args.Length)
			if err != nil {
				return err
			}
			grant, err := entry.File.GrantWrite(intent, m.getClient(client).listAvoidedServers())
			if err != nil {
				return err
			}
			length = cmp.Or(sizeLimit, nfs4.LengthToEOF)
			if !isLinux {
				for index, location := range grant.Mirrors {
					grant.Mirrors[index].MinimumSequence = m.Registry.GetSequence(location.Store, location.Boot)
				}
			}
			body, err = m.describeWriteLayout(holder, file, grant, args.IsForCommit)
			if isLinux {
				linuxGrant = m.beginLinuxGrant(entry, client, grant, isFlushing, &body)
			} else {
				entry.File.SetSizeLimit(sizeLimit)
				attachGrantEpochs(&body, entry.File.ResumeOverwrites(grant, args.GetOverwrittenRange()).GetEpochs())
			}
			return err
		})
		if errors.Is(err, errCrossedGrant) {
			m.SleepUnlocked(entry, crossedGrantDelay)
			return nil, nfs4.ErrOldStateID
		}
		if isFlushing && errors.Is(err, recovery.ErrMustWait) && m.isContended(entry, client) {
			return m.divertFlush(ctx, entry, client)
		} else if isFlushing {
			m.marks.RecordFlushResult(entry, client, err)
			if layout := entry.Layouts[client]; marks.IsWriteImpossible(err) && (layout == nil || !layout.HasWrite) {
				// After such an error of its LAYOUTGET, an O_DIRECT write returns 0. Linux does report that of a WRITE.
				entry.File.RecordRefusal(client)
				return m.failFlush(entry, client)
			}
		}
	} else {
		if m.isWithdrawn(client) {
			return nil, nfs4.ErrLayoutUnavailable
		}
		err = m.retryUntilAvailable(ctx, entry, func() error {
			// A truncate has followed the caller's check of the cached size, so the request must be repeated.
			if isLinux && !isInLinuxOpen && !hasLayoutStateID && m.awaitOpens() && m.opens.HasOutdatedSize(client, file) {
				return nfs4.ErrDelay
			}
			if len(entry.File.Mirrors) == 0 && !entry.File.PlaceMirrors() {
				return nfs4.ErrLayoutUnavailable
			}
			// Linux passes no error of a data server to the program, so it reads a damaged file through the metadata server.
			if isLinux && entry.File.Evidence&recovery.EvidenceDamage != 0 {
				return nfs4.ErrLayoutUnavailable
			}
			locations, err := m.grantRead(entry)
			if recallErr := checkRecall(); recallErr != nil {
				return recallErr
			}
			if avoided := m.getClient(client).listAvoidedServers(); err == nil && len(avoided) > 0 {
				// A client that can reach no readable mirror reads through the metadata server.
				locations = slices.DeleteFunc(locations, func(location recovery.Location) bool { return slices.Contains(avoided, location.Store) })
				if len(locations) == 0 {
					return nfs4.ErrLayoutUnavailable
				}
			}
			if err == nil {
				locations = locations[:min(len(locations), maxReadMirrorCount)]
				body, err = m.describeReadLayout(entry.File, client, locations)
			}
			return err
		}, nil)
	}
	if err != nil {
		if !errors.Is(err, recovery.ErrMustWait) {
			entry.File.RecordRefusal(client)
		}
		return nil, toStatus(err, retryStatus)
	}

	setAccount(ctx, &body)
	// A layout that does not fit stays on record, like one that its client has forgotten.
	layouts := []nfs4.Layout{{Length: length, IOMode: args.IOMode, FlexFiles: body}}
	isTooLarge := exceedsMaxCount(&layouts[0], args.MaxCount)
	// A client that asks with an open stateid keeps any layout that it has. A new seqid would make it defer every later recall.
	layout := entry.Layouts[client]
	switch {
	case layout == nil:
		layout = m.addLayout(entry, client, layoutID)
	case !hasLayoutStateID:
		layout.MayBeShared = isLinux
	case !isTooLarge:
		layout.AdvanceSequence()
	}
	if isLinux {
		m.layoutRecords.StoreLayout(client, file, layout.ID, args.IOMode, &body)
	}
	if linuxGrant != nil {
		layout.LinuxGrant = linuxGrant
	}
	layout.GrantCount++
	layout.GrantSequence = layout.Sequence
	layout.HasWrite = layout.HasWrite || args.IOMode == nfs4.IOModeReadWrite
	layout.HasRead = layout.HasRead || args.IOMode == nfs4.IOModeRead
	if countNeededExtras(entry) > 0 {
		m.hotFiles.addFile(entry.File)
	}
	if isTooLarge {
		return nil, nfs4.ErrTooSmall
	}
	return &nfs4.LayoutGetResult{ReturnOnClose: true, StateID: makeStateID(layout), Layouts: layouts}, nil
}

// setAccount makes the I/O under body count for the usage.Account of ctx.
func setAccount(ctx context.Context, body *nfs4.FlexFilesLayout) {
	group := usage.GetAccount(ctx).FormatGroup()
	for _, mirror := range body.Mirrors {
		mirror.DataServers[0].Group = group
	}
}

// describeReadLayout also tells the Go client the epoch of the current writer, which could yet be revoked.
func (m *Manager) describeReadLayout(file *recovery.File, client clientstate.Key, locations []recovery.Location) (nfs4.FlexFilesLayout, error) {
	holder, err := m.getCertificate(client)
	if err != nil {
		return nfs4.FlexFilesLayout{}, err
	}
	epoch := m.Registry.AllocateEpoch()
	body, err := m.describeLayout(holder, file.ID, locations, epoch, filehandle.AccessRead)
	if m.Sessions.GetProfile(client).Has(clientstate.UsesKernelLayoutDriver) {
		setUser(&body, object.LinuxReaderUser)
	} else if file.HasIntent() {
		attachGrantEpochs(&body, object.GrantEpochs{Grant: epoch, OtherWriter: file.GrantEpoch})
	}
	return body, err
}

// attachGrantEpochs tells the Go client which writes it may repeat under body, or which reads it must confirm.
func attachGrantEpochs(body *nfs4.FlexFilesLayout, epochs object.GrantEpochs) {
	for _, mirror := range body.Mirrors {
		mirror.DataServers[0].StateID = nfs4.EncodeGrantEpochs(epochs)
	}
}

// exceedsMaxCount reports whether an array of layout alone needs more than maxCount bytes.
func exceedsMaxCount(layout *nfs4.Layout, maxCount uint32) bool {
	const arrayLengthBytes = 4
	return int(maxCount) < len(layout.FlexFiles.Mirrors)*maxBytesPerMirror && int(maxCount) < arrayLengthBytes+len(xdr.Marshal(layout))
}

func checkLayoutGetArgs(args *nfs4.LayoutGetArgs) error {
	overflows := func(length uint64) bool { return length != nfs4.LengthToEOF && args.Offset+length < args.Offset }
	switch {
	case args.IOMode != nfs4.IOModeRead && args.IOMode != nfs4.IOModeReadWrite:
		return nfs4.ErrBadIOMode
	case args.Length < args.MinimumLength || overflows(args.Length) || overflows(args.MinimumLength):
		return nfs4.ErrInval
	case args.MaxCount < minimumLayoutBytes:
		return nfs4.ErrTooSmall
	}
	return nil
}

// grantRead returns the mirrors to read, the preferred one first.
func (m *Manager) grantRead(entry *filestate.Entry) ([]recovery.Location, error) {
	locations, err := entry.File.GrantRead()
	// Effects of this call concern the earlier layouts, not the new one.
	m.Files.Flush(entry)
	if len(locations) > 1 {
		if entry.ReadRotation == 0 {
			entry.ReadRotation = m.readRotation.Add(1)
		}
		entry.ReadRotation++
		first := int(entry.ReadRotation % uint32(len(locations)))
		locations = slices.Concat(locations[first:], locations[:first])
	}
	return locations, err
}

// SignHandle returns the data server filehandle of location, which reads no further than its object.
func (m *Manager) SignHandle(location recovery.Location, epoch object.Epoch, access filehandle.Access) []byte {
	return m.signFileHandle(location, epoch, access, 0, hostcert.NoCertificate)
}

// signFileHandle binds the filehandle to the host of holder, if that is a certificate.
func (m *Manager) signFileHandle(location recovery.Location, epoch object.Epoch, access filehandle.Access, fileSize uint64, holder hostcert.Serial) []byte {
	if location.IsPartial && access == filehandle.AccessReadWrite {
		access = filehandle.AccessPartial
	}
	sequence := location.MinimumSequence
	// A repeated write grant must keep its handles, by which Linux identifies the statistics of a mirror.
	if access.IsReadOnly() {
		sequence = m.Registry.GetSequence(location.Store, location.Boot)
	}
	return m.Signer.Sign(filehandle.BindToHost(location.Store, holder.GetHostID()), filehandle.Handle{
		Object: location.Object, Epoch: epoch, Boot: filehandle.RequireSequence(location.Boot, sequence), MinimumLength: location.MinimumLength,
		FileSize: fileSize, Access: access,
	})
}

// getCertificate returns NFS4ERR_DELAY if client was revoked during its request, because it must get no filehandle that is
// valid without its certificate. The call must precede a grant: ReleaseClient finds only the grants that have a layout.
func (m *Manager) getCertificate(client clientstate.Key) (hostcert.Serial, error) {
	certificate, found := m.Sessions.GetCertificate(client)
	if !found {
		return certificate, nfs4.ErrDelay
	}
	return certificate, nil
}

// describeLayout lists the mirrors in order of falling efficiency, which is the order in which clients read them.
func (m *Manager) describeLayout(
	holder hostcert.Serial, file object.FileID, locations []recovery.Location, epoch object.Epoch, access filehandle.Access,
) (nfs4.FlexFilesLayout, error) {
	inode, err := m.Namespace.GetInode(file)
	if err != nil {
		return nfs4.FlexFilesLayout{}, err
	}
	return m.describeSizedLayout(holder, inode.Size, locations, epoch, access), nil
}

func (m *Manager) describeSizedLayout(
	holder hostcert.Serial, fileSize uint64, locations []recovery.Location, epoch object.Epoch, access filehandle.Access,
) nfs4.FlexFilesLayout {
	user := writerUser
	if access.IsReadOnly() {
		user = readerUser
	}
	mirrors := make([]nfs4.Mirror, len(locations))
	for index, location := range locations {
		mirrors[index].DataServers = []nfs4.DataServer{{
			DeviceID:    layoutstate.MakeDeviceID(location.Store, location.Boot),
			Efficiency:  topEfficiency - uint32(index),
			FileHandles: []nfs4.FileHandle{m.signFileHandle(location, epoch, access, fileSize, holder)},
			User:        user,
		}}
	}
	return nfs4.FlexFilesLayout{Mirrors: mirrors}
}

// GetDeviceInfo returns the address of a data server. It grants the requested
// notifications, without which Linux drops the connection with its last layout.
func (m *Manager) GetDeviceInfo(args *nfs4.GetDeviceInfoArgs) (*nfs4.GetDeviceInfoResult, error) {
	store, _ := layoutstate.ParseDeviceID(args.DeviceID)
	endpoint, err := netip.ParseAddrPort(m.Registry.GetView(store).NFSAddress)
	if err != nil {
		return nil, nfs4.ErrNoEnt
	}
	result := &nfs4.GetDeviceInfoResult{
		Address: nfs4.DeviceAddress{
			Addresses: []nfs4.NetworkAddress{nfs4.NewNetworkAddress(endpoint)},
			Versions:  []nfs4.DeviceVersion{{Version: 3, ReadSize: maxDeviceIO, WriteSize: maxDeviceIO}},
		},
		Notifications: args.Notifications.Intersect(deviceNotifications),
	}
	// The layout type and the length of the body precede the address.
	if size := uint32(len(xdr.Marshal(&result.Address))) + 8; args.MaxCount != 0 && args.MaxCount < size {
		return &nfs4.GetDeviceInfoResult{MinimumCount: size}, nfs4.ErrTooSmall
	}
	return result, nil
}
