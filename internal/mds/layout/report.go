package layout

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ReturnLayout ends layouts. It records the error reports whatever status it
// returns, because Linux never sends a report twice.
func (m *Manager) ReturnLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutReturnArgs) (*nfs4.LayoutReturnResult, error) {
	if args.IOMode < nfs4.IOModeRead || args.IOMode > nfs4.IOModeAny {
		return nil, nfs4.ErrBadIOMode
	}
	result := &nfs4.LayoutReturnResult{}
	if args.ReturnType != nfs4.ReturnFile {
		for _, file := range m.getClient(client).listLayoutFiles() {
			m.notifyFile(file, func(entry *filestate.Entry) { m.returnModes(entry, client, args.IOMode) })
		}
		return result, nil
	}
	var deviceErrors []nfs4.DeviceError
	for _, report := range args.FlexFiles.IOErrors {
		deviceErrors = append(deviceErrors, report.Errors...)
	}
	if namespace.IsInSnapshot(file) {
		m.reportSnapshotErrors(client, file, deviceErrors)
		return result, nil
	}
	isInGrace, isAnonymous := m.Sessions.IsInGrace(client), args.StateID == nfs4.StateID{}
	mayHideKilledWrite := false
	err := m.UpdateFile(file, func(entry *filestate.Entry) error {
		defer func() { mayHideKilledWrite = m.mayHideKilledWrite(entry, client) }()
		m.recordReport(entry, client, deviceErrors)
		// RFC 9737 section 2: in grace, and only then, the stateid must be anonymous.
		switch {
		case isInGrace && isAnonymous:
			return nil
		case isInGrace:
			return nfs4.ErrGrace
		case isAnonymous || args.Reclaim:
			if isAnonymous && len(deviceErrors) == 0 {
				entry.File.WithdrawUnsavedWrites(client)
			}
			return nfs4.ErrNoGrace
		}
		layout := findLayout(entry, client, args.StateID)
		if layout == nil {
			return nfs4.ErrBadStateID
		}
		if mayOutliveReturn(layout, args) && m.Sessions.GetProfile(client).Has(clientstate.UsesKernelLayoutDriver) {
			m.marks.ExamineReturn(entry, client, args)
			result.StateID = getRetainedStateID(layout, args)
			return nil
		}
		// The client may still use a grant that it had not seen when it sent this return.
		if layout.PrecedesGrant(args.StateID.Sequence) {
			return nfs4.ErrOldStateID
		}
		if isWholeFile := args.Offset == 0 && args.Length == nfs4.LengthToEOF; isWholeFile {
			m.marks.ExamineReturn(entry, client, args)
			m.endModes(entry, client, args.IOMode, args.FlexFiles.HasUndeliveredWrites())
		}
		if entry.Layouts[client] != nil {
			layout.AdvanceSequence()
			result.StateID = new(makeStateID(layout))
		} else if m.Sessions.GetProfile(client).Has(clientstate.UsesKernelLayoutDriver) {
			m.getClient(client).recordReturnedLayout(layout.ID)
		}
		return nil
	})
	if mayHideKilledWrite && m.awaitOpens() {
		m.opens.ProtectKilledWrite(client, file)
	}
	return result, err
}

func (m *Manager) returnModes(entry *filestate.Entry, client clientstate.Key, mode nfs4.IOMode) {
	m.endModes(entry, client, mode, false)
}

func (m *Manager) endModes(entry *filestate.Entry, client clientstate.Key, mode nfs4.IOMode, hasUndeliveredWrites bool) {
	if mode != nfs4.IOModeRead {
		m.removeIndirectGrant(entry, client)
	}
	layout := entry.Layouts[client]
	if layout != nil && layout.ReturnModes(entry.File, client, mode, hasUndeliveredWrites) && entry.Barrier.IndirectGrants[client] == nil {
		m.removeLayout(entry, client)
	}
}

// ReportLayoutError records the errors of a LAYOUTERROR. They count as evidence,
// because Linux does not repeat them in its LAYOUTRETURN.
func (m *Manager) ReportLayoutError(client clientstate.Key, file object.FileID, args *nfs4.LayoutErrorArgs) error {
	if namespace.IsInSnapshot(file) {
		m.reportSnapshotErrors(client, file, args.Errors)
		return nil
	}
	return m.UpdateFile(file, func(entry *filestate.Entry) error {
		m.recordReport(entry, client, args.Errors)
		return nil
	})
}

// RecordLostReports records errors from a session that a restart has ended. Their sender
// is unknown, so they count as the writer's only if stateID names a layout of the current intent.
func (m *Manager) RecordLostReports(file object.FileID, stateID nfs4.StateID, deviceErrors []nfs4.DeviceError) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		holder := entry.File.Intent.Client
		switch stores := listWriteErrorStores(deviceErrors, holder != 0); {
		case len(stores) == 0:
		case layoutstate.AcceptsCommit(entry.File, holder, parseStateID(stateID)):
			m.marks.MarkWriter(entry, holder)
			entry.File.ReportWriteErrors(holder, stores)
		default:
			entry.File.ReportWriteErrors(0, stores)
		}
	})
}

// recordReport turns a client's errors into evidence.
func (m *Manager) recordReport(entry *filestate.Entry, client clientstate.Key, deviceErrors []nfs4.DeviceError) {
	if m.Sessions.GetProfile(client).Has(clientstate.UsesKernelLayoutDriver) {
		// Linux repeats a call that an indirect layout has delayed.
		deviceErrors = slices.DeleteFunc(deviceErrors, func(failure nfs4.DeviceError) bool { return failure.Status == nfs4.ErrDelay })
	}
	if len(deviceErrors) == 0 {
		return
	}
	file := entry.File
	var faulty []object.StoreID
	for _, failure := range deviceErrors {
		store, boot := layoutstate.ParseDeviceID(failure.DeviceID)
		if failure.Opcode == nfs4.OpWrite && failure.Status == nfs4.ErrIO {
			file.ReportDamagedWrite(client, store)
		}
		switch {
		case boot != m.Registry.GetServer(store).Boot:
		case failure.Opcode == nfs4.OpRead && failure.Status == nfs4.ErrIO:
			file.ReportDamage(store)
		case isServerFault(failure.Status) && !slices.Contains(faulty, store):
			faulty = append(faulty, store)
			m.getClient(client).recordFault(file.ID, store, m.Sessions.GetProfile(client).GetFaultMemory())
			if failure.Status == nfs4.ErrNXIO {
				m.Registry.ReportUnreachable(m.Sessions.GetHost(client), store)
			}
		}
	}
	stores := listWriteErrorStores(deviceErrors, file.IsHeldBy(client))
	if len(stores) == 0 {
		return
	}
	m.marks.MarkWriter(entry, client)
	if file.ReportWriteErrors(client, stores) {
		m.acceptedReportCount.Add(1)
	} else {
		m.rejectedReportCount.Add(1)
	}
}

// listWriteErrorStores returns the servers on which a write may have failed. A
// failed connect names no operation, and concerns writes only for a writer.
func listWriteErrorStores(deviceErrors []nfs4.DeviceError, isWriter bool) (stores []object.StoreID) {
	for _, failure := range deviceErrors {
		isWrite := failure.Opcode == nfs4.OpWrite || failure.Opcode == nfs4.OpCommit ||
			isWriter && failure.Opcode != nfs4.OpRead
		if store, _ := layoutstate.ParseDeviceID(failure.DeviceID); isWrite && !slices.Contains(stores, store) {
			stores = append(stores, store)
		}
	}
	return stores
}

// isServerFault reports whether status counts against the server. A fence or an
// expired handle does not, and a full disk is known from the probes.
func isServerFault(status nfs4.Status) bool {
	return !slices.Contains([]nfs4.Status{nfs4.ErrAccess, nfs4.ErrStale, nfs4.ErrBadHandle, nfs4.ErrDelay, nfs4.ErrNoSpc}, status)
}
