package nfsserver

import (
	"path"
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/audit"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// The entry of a change is in the batch of that change; see recordChange. That of an open or a denial is
// submitted before the reply, which waits for it; see auditResult. A client must therefore send every open
// of an audited file, which nfs4.OpenResultAudited and DiscardClientCaches ensure.

var errnoNameByDenial = map[nfs4.Status]string{nfs4.ErrAccess: "EACCES", nfs4.ErrPerm: "EPERM", nfs4.ErrROFS: "EROFS"}

// nameOperations concern one name, and not the other names of its file.
var nameOperations = []auditlog.Operation{auditlog.Create, auditlog.Delete, auditlog.Rename, auditlog.Lookup, auditlog.Gap}

// GetAuditLog returns the audit log of this term.
func (s *Server) GetAuditLog() *audit.Log { return s.auditLog }

// DiscardClientCaches returns once no client reuses an open from before the call.
func (s *Server) DiscardClientCaches() {
	s.cacheLeases.InvalidateAll(namespace.RootID)
	s.AwaitInvalidations()
}

func (s *Server) hasAuditedTrees() bool { return len(s.namespace.GetAuditRoots()) > 0 }

// recordChange is the namespace.BatchHook of the operation in progress.
func (c *compound) recordChange(batch *metastore.Batch, file object.FileID) {
	c.addReplayRecord(batch, file)
	if c.hasAuditedTrees() {
		c.addAuditEntries(batch, file, c.listEvents(c.operations[c.nextIndex].args))
	}
}

// recordAttributeChange is recordChange for setAttributes, which an OPEN calls only to set the size.
func (c *compound) recordAttributeChange(batch *metastore.Batch, file object.FileID) {
	if c.operations[c.nextIndex].opcode != nfs4.OpOpen {
		c.recordChange(batch, file)
		return
	}
	c.addReplayRecord(batch, file)
	c.addAuditEntries(batch, file, []auditEvent{{operation: auditlog.Truncate, subject: locateFile(file), isChange: true}})
}

// newLinkHook returns the hook of a link at target that no client has requested.
func (c *compound) newLinkHook(target namespace.Location) namespace.BatchHook {
	return func(batch *metastore.Batch, file object.FileID) {
		c.addAuditEntries(batch, file, []auditEvent{{operation: auditlog.Link, subject: locateFile(file), target: target, isChange: true}})
	}
}

func (c *compound) addAuditEntries(batch *metastore.Batch, file object.FileID, events []auditEvent) {
	for _, event := range events {
		if event.isChange && c.isEventAudited(event, file) {
			c.auditLog.AddEntry(batch, c.newAuditEntry(event, file))
		}
	}
}

// isEventAudited takes the file that the event concerns, or 0 if that is unknown. It can be audited through another name.
func (c *compound) isEventAudited(event auditEvent, file object.FileID) bool {
	for _, id := range [...]object.FileID{event.subject.Directory, event.target.Directory, file} {
		if id != 0 && c.namespace.IsAudited(id) {
			return true
		}
	}
	// A rename also deletes the name of the file that it replaces, and changes the path of each tree below it.
	return event.operation == auditlog.Rename && (c.namespace.IsEntryAudited(event.target) || file != 0 && c.namespace.ContainsAuditRoot(file))
}

func (c *compound) newAuditEntry(event auditEvent, file object.FileID) auditlog.Entry {
	entry := auditlog.Entry{
		Actor:     auditlog.Actor{UID: new(c.principal), Host: c.peer.host.String(), Client: c.sessions.GetName(c.client)},
		Operation: event.operation, Path: c.describeLocation(event.subject), NewPath: c.describeLocation(event.target),
		File: file, Detail: event.detail, Result: auditlog.OK,
	}
	if file != 0 && !slices.Contains(nameOperations, event.operation) {
		entry.OtherPaths, entry.HasUnlistedPaths = c.namespace.ListOtherAuditedPaths(file, string(entry.Path))
	}
	return entry
}

func (c *compound) describeLocation(location namespace.Location) []byte {
	if location.Directory == 0 {
		return nil
	}
	return []byte(path.Join(c.namespace.DescribePath(location.Directory), location.Name))
}

// executeAuditedOperation is executeOperation, and records its open or its denial.
func (c *compound) executeAuditedOperation(args nfs4.Args) (xdr.Value, error) {
	current := c.current.file
	result, err := c.executeOperation(args)
	// The check follows the operation, so an open without an entry precedes the invalidations of DiscardClientCaches.
	if c.hasAuditedTrees() && c.replayed == nil && c.current.isSet {
		c.auditResult(args, current, result, nfs4.ToStatus(err))
	}
	return result, err
}

// auditResult takes the file that was the current one before the operation.
func (c *compound) auditResult(arguments nfs4.Args, previous object.FileID, result xdr.Value, status nfs4.Status) {
	if errnoNameByDenial[status] != "" {
		c.recordDenials(c.listEvents(arguments), status)
	}
	if status != nfs4.OK {
		return
	}
	switch args := arguments.(type) {
	case *nfs4.OpenArgs:
		c.auditOpen(args, previous, result.(*nfs4.OpenResult))
	case *nfs4.ReadArgs:
		c.auditIO(auditlog.Read, previous, args.StateID)
	case *nfs4.WriteArgs:
		c.auditIO(auditlog.Write, previous, args.StateID)
	case *nfs4.AllocateArgs:
		c.auditIO(auditlog.Write, previous, args.StateID)
	case *nfs4.CloneArgs:
		c.auditIO(auditlog.Read, c.saved.file, args.SourceStateID)
		c.auditIO(auditlog.Write, previous, args.TargetStateID)
	case *nfs4.AccessArgs:
		c.auditLinuxAccess(previous, result.(*nfs4.AccessResult))
	case *nfs4.ReportDenialArgs:
		c.recordDenials(c.listEvents(args), args.Status)
	case *nfs4.RenameArgs:
		// Any other move invalidates the attributes of its one file, and with them the reuse of its opens.
		if c.namespace.IsAudited(previous) && !c.namespace.IsAudited(c.saved.file) {
			if moved, err := c.namespace.Lookup(namespace.Credentials{}, previous, args.NewName); err != nil || moved.Type == namespace.TypeDirectory {
				c.cacheLeases.InvalidateAll(previous)
			}
		}
	}
}

// auditOpen takes the directory of an open by name, or else the file. A reclaim continues an open that has its entry.
func (c *compound) auditOpen(args *nfs4.OpenArgs, previous object.FileID, result *nfs4.OpenResult) {
	event := auditEvent{operation: auditlog.Open, subject: namespace.Location{Directory: previous, Name: args.Name}, detail: describeAccess(args)}
	if args.Claim == nfs4.ClaimPrevious || c.current.openCause == openedOnRequest {
		return
	}
	isAudited := c.isEventAudited(event, c.current.file)
	// A move of the live file can make its versions audited, and invalidates none of them.
	if c.profile == clientstate.NativeProfile && (isAudited || namespace.IsInSnapshot(c.current.file)) {
		result.Flags |= nfs4.OpenResultAudited
	}
	if isAudited && c.current.openCause != openedByCreation {
		entry := c.newAuditEntry(event, c.current.file)
		if c.mayLinuxRefuseOpen(args) {
			entry.Result, entry.Error = auditlog.Unknown, "the user may only read or only execute the file, and the host does not say which it attempts"
		}
		c.submitAccessEntry(entry)
	}
}

// auditIO records the I/O that no open has preceded.
func (c *compound) auditIO(operation auditlog.Operation, file object.FileID, stateID nfs4.StateID) {
	if stateID != nfs4.AnonymousStateID && stateID != nfs4.ReadBypassStateID {
		return
	}
	if event := (auditEvent{operation: operation, subject: locateFile(file)}); c.isEventAudited(event, 0) {
		c.submitAccessEntry(c.newAuditEntry(event, file))
	}
}

func (c *compound) recordDenials(events []auditEvent, status nfs4.Status) {
	for _, event := range events {
		file := event.subject.Directory
		if event.subject.Name != "" {
			inode, _ := c.namespace.Lookup(namespace.Credentials{}, file, event.subject.Name) // The file need not exist.
			file = inode.ID
		}
		if file != 0 && event.operation == auditlog.Create && c.operations[c.nextIndex].opcode == nfs4.OpOpen {
			event.operation = auditlog.Open
		}
		if c.isEventAudited(event, file) {
			entry := c.newAuditEntry(event, file)
			entry.Result, entry.Error = auditlog.Denied, errnoNameByDenial[status]
			if event.operation == auditlog.Gap {
				entry.Result, entry.Error, entry.Detail = auditlog.Unknown, "", "this mount cannot detect all denials of this user in the next hour"
			}
			c.submitAccessEntry(entry)
		}
	}
}

func (c *compound) submitAccessEntry(entry auditlog.Entry) {
	c.auditLog.RecordAccess(entry, !c.IsMetadataFull.Load())
	c.view.IncludePendingChanges()
}

// checkDenialReport executes REPORT_DENIAL, whose only effect is that of auditResult.
func (c *compound) checkDenialReport(args *nfs4.ReportDenialArgs) error {
	if _, err := c.getCurrentFile(); err != nil {
		return err
	}
	if strings.Contains(args.Name, "/") || errnoNameByDenial[args.Status] == "" || !args.Operation.IsReportable() {
		return nfs4.ErrInval
	}
	return nil
}
