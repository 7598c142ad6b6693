package fsclient

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// errorReport is failed I/O to one mirror. The client keeps it until the metadata
// server has answered a request that carried it.
type errorReport struct {
	ErrorReport
	stateID     nfs4.StateID
	deviceError nfs4.DeviceError
	// wasSent means that the report may not be extended any more.
	wasSent bool
}

func getFailures(err error) []mirrorio.Failure {
	if failed, found := errors.AsType[*mirrorio.Error](err); found {
		return failed.Failures
	}
	return nil
}

// reportFailures retains failures of I/O under a layout, merging equal ones.
func (s *fileState) reportFailures(failed *layout, failures []mirrorio.Failure) {
	if s.client.lifetime.Err() != nil || s.isRemoved {
		return
	}
	for _, failure := range failures {
		// An expired filehandle is no fault of the mirror, and a new layout cures it. The
		// metadata server detects a restart of the data server, which also expires it.
		if errors.Is(failure.Err, nfs3.ErrStale) {
			continue
		}
		isWrite := failure.Operation != mirrorio.OperationRead
		deviceError := failure.ToDeviceError(failed.devices[failure.MirrorIndex])
		if index := slices.IndexFunc(s.reports, func(r *errorReport) bool { return r.deviceError == deviceError && !r.wasSent }); index >= 0 {
			report := s.reports[index]
			end := max(report.Offset+report.Length, failure.Offset+failure.Length)
			report.Offset = min(report.Offset, failure.Offset)
			report.Length = end - report.Offset
			continue
		}
		report := &errorReport{stateID: failed.stateID, deviceError: deviceError, ErrorReport: ErrorReport{
			FileID: s.id, MirrorAddress: failed.mirrors[failure.MirrorIndex].Address,
			Offset: failure.Offset, Length: failure.Length, IsWrite: isWrite, Err: failure.Err,
		}}
		s.reports = append(s.reports, report)
		s.client.logger.Info("I/O to a mirror failed", "file", s.id, "address", report.MirrorAddress, "is_write", isWrite, "error", failure.Err)
		if callback := s.client.trace.ErrorReportCreated; callback != nil {
			callback(report.ErrorReport)
		}
	}
}

func (r *errorReport) encode() nfs4.IOError {
	r.wasSent = true
	return nfs4.IOError{Offset: r.Offset, Length: r.Length, StateID: r.stateID, Errors: []nfs4.DeviceError{r.deviceError}}
}

// newLayoutReturnArgs returns all layouts of the file, with every retained report.
func (s *fileState) newLayoutReturnArgs(stateID nfs4.StateID) *nfs4.LayoutReturnArgs {
	args := &nfs4.LayoutReturnArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeAny, ReturnType: nfs4.ReturnFile,
		Length: nfs4.LengthToEOF, StateID: stateID,
	}
	for _, report := range s.reports {
		args.FlexFiles.IOErrors = append(args.FlexFiles.IOErrors, report.encode())
	}
	return args
}

// acknowledgeReports drops the oldest count reports. The server records a report
// whatever status it answers.
func (s *fileState) acknowledgeReports(count int, duringGrace bool) {
	if callback := s.client.trace.ErrorReportAcknowledged; callback != nil {
		for _, report := range s.reports[:count] {
			report.DuringGrace = duringGrace
			callback(report.ErrorReport)
		}
	}
	s.reports = slices.Delete(s.reports, 0, count)
}
