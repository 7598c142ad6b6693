package layout

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// getSnapshotLayout is GetLayout for a file in a snapshot. The layout may name the objects of the live file, so its handles
// expire with the next change of those. It therefore needs no recall, and the server keeps no state of it.
// Only a recall gets Linux away from a hung data server, so Linux reads through the metadata server.
func (m *Manager) getSnapshotLayout(ctx context.Context, client clientstate.Key, file object.FileID, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	if !m.Sessions.GetProfile(client).Has(clientstate.UsesWriteBack) {
		return nil, nfs4.ErrLayoutUnavailable
	}
	holder, err := m.getCertificate(client)
	if err != nil {
		return nil, err
	}
	var body nfs4.FlexFilesLayout
	err = m.readContent(ctx, file, func(content object.FileID, size uint64) error {
		return m.UpdateFile(content, func(entry *filestate.Entry) error {
			if len(entry.File.Mirrors) == 0 {
				return nfs4.ErrLayoutUnavailable
			}
			locations, _ := m.grantRead(entry) // The READ reports an error, or waits.
			avoided := m.getClient(client).listAvoidedServers()
			locations = slices.DeleteFunc(locations, func(location recovery.Location) bool { return slices.Contains(avoided, location.Store) })
			if len(locations) == 0 {
				return nfs4.ErrLayoutUnavailable
			}
			epoch := m.Registry.AllocateEpoch()
			body = m.describeSizedLayout(holder, size, locations[:min(len(locations), maxReadMirrorCount)], epoch, filehandle.AccessReadUnchanged)
			attachGrantEpochs(&body, object.GrantEpochs{Grant: epoch, OtherWriter: epoch})
			return nil
		})
	})
	if err != nil {
		return nil, nfs4.ErrLayoutUnavailable
	}
	setAccount(ctx, &body)
	layout := filestate.Layout{State: layoutstate.State{ID: parseStateID(args.StateID)}, Sequence: args.StateID.Sequence}
	if layout.ID == 0 {
		layout.ID, layout.Sequence = m.Leader.AllocateID(), 0
	}
	layout.AdvanceSequence()
	layouts := []nfs4.Layout{{Length: nfs4.LengthToEOF, IOMode: nfs4.IOModeRead, FlexFiles: body}}
	return &nfs4.LayoutGetResult{ReturnOnClose: true, StateID: makeStateID(&layout), Layouts: layouts}, nil
}

// reportSnapshotErrors records the errors under a layout of getSnapshotLayout, unless the snapshot has been deleted.
func (m *Manager) reportSnapshotErrors(client clientstate.Key, file object.FileID, deviceErrors []nfs4.DeviceError) {
	if len(deviceErrors) == 0 {
		return
	}
	// A failed connect names no operation, and the client may be a writer of the live file.
	for index := range deviceErrors {
		deviceErrors[index].Opcode = nfs4.OpRead
	}
	if content, err := m.Namespace.ResolveContent(file); err == nil {
		m.notifyFile(content, func(entry *filestate.Entry) { m.recordReport(entry, client, deviceErrors) })
	}
}

// readContent calls read with the file whose mirrors have the content of version, a regular file in a snapshot, and with its size.
// It repeats the call if that was the live file, and a writer may have changed it meanwhile.
func (m *Manager) readContent(ctx context.Context, version object.FileID, read func(content object.FileID, size uint64) error) error {
	inode, err := m.Namespace.GetInode(version)
	if err != nil {
		return err
	}
	var readErr error
	for previous := object.FileID(0); ; {
		content, err := m.Namespace.ResolveContent(version)
		if err != nil {
			return err
		} else if content == previous {
			return readErr
		}
		// The creation does not clone a dead writer's file whose mirrors were all down. Its repair fixes the content.
		if previous, readErr = content, m.CheckExclusion(content); readErr == nil {
			readErr = m.awaitDecidedContent(ctx, content)
		}
		if readErr == nil {
			readErr = read(content, inode.Size)
		}
	}
}

// readSnapshotFile is Read for a file in a snapshot. Its content file may be longer, by a dead writer's unsaved tail.
func (m *Manager) readSnapshotFile(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, buffer []byte) (data []byte, eof bool, err error) {
	err = m.readContent(ctx, file, func(content object.FileID, size uint64) (err error) {
		remaining := size - min(size, offset)
		expected := buffer[:min(uint64(len(buffer)), remaining)]
		if eof = remaining <= uint64(len(buffer)); len(expected) == 0 {
			return nil
		}
		if data, _, err = m.Read(ctx, client, content, offset, expected); err == nil && len(data) < len(expected) {
			return nfs4.ErrIO
		}
		return err
	})
	return data, eof, err
}

// seekSnapshotFile is SeekContent for a file in a snapshot.
func (m *Manager) seekSnapshotFile(ctx context.Context, file object.FileID, offset uint64, seeksHole bool) (result *nfs4.SeekResult, err error) {
	err = m.readContent(ctx, file, func(content object.FileID, size uint64) error {
		found, err := m.SeekContent(ctx, content, offset, seeksHole)
		if err == nil {
			result, err = limitSeekResult(found.Offset, size, offset, seeksHole)
		}
		return err
	})
	return result, err
}
