package fusefs

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// The kernel checks permissions itself, and sends no request for a call that it refuses. But it caches no names,
// so it first looks up each component of the call's paths. In an audited tree, the mount repeats the kernel's check
// at each LOOKUP, with the caller's system call, and reports a denial before it replies. That changes no result.

// auditGapInterval is the period that one gap entry of a user covers.
const auditGapInterval = time.Hour

// entryCheck is the kernel's check of one looked-up entry.
type entryCheck struct {
	caller acl.Caller
	name   string
	// file is nil if name does not exist.
	parent, file *fsclient.Attributes
}

// denial is an operation on name in directory that the kernel will refuse with errno. The zero value is none.
type denial struct {
	directory fsclient.Handle
	name      string
	operation auditlog.Operation
	errno     syscall.Errno
}

// reportKernelDenial follows the lookup of name, whose result is file, or nil for a missing name.
func (fs *fileSystem) reportKernelDenial(ctx context.Context, header *fuse.InHeader, name string, file *fsclient.Attributes) {
	isAudited := file != nil && fsclient.IsAudited(file)
	if directory := fs.nodes.get(header.NodeId); file == nil && directory != nil {
		isAudited = directory.isAudited.Load()
	}
	if !isAudited || header.Uid == 0 || fs.pathCalls.IsChild(header.Pid) {
		return
	}
	parent, err := fs.client.GetAttributes(ctx, fs.getHandle(header.NodeId))
	if err != nil {
		return // The directory is gone or the call is interrupted, so that fails for another reason.
	}
	traced, cached := readSystemCall(header.Pid), fs.credentials.getContext(header.Caller)
	if traced.number == -1 || traced.number == unix.SYS_IO_URING_ENTER || cached.hasHiddenGroups || cached.capabilities != nil {
		fs.reportAuditGap(ctx, header, denial{parent.Handle, name, auditlog.Gap, syscall.EACCES})
		return
	}
	call := traced.decodePathCall()
	findDenial := func(credentials *callerContext) denial {
		caller := acl.Caller{UID: credentials.UID, GID: credentials.GID, Groups: credentials.Groups}
		return entryCheck{caller: caller, name: name, parent: &parent, file: file}.findDenial(call)
	}
	if findDenial(cached).errno == 0 {
		return
	}
	// The cached credentials can lack a new group.
	if found := findDenial(fs.credentials.readContext(header.Caller)); found.errno != 0 {
		fs.sendDenial(ctx, header, found)
	}
}

// reportAuditGap marks that the mount cannot repeat the kernel's checks for a caller.
func (fs *fileSystem) reportAuditGap(ctx context.Context, header *fuse.InHeader, gap denial) {
	latest, found := fs.auditGapTimeByUser.Load(header.Uid)
	if (!found || time.Since(latest.(time.Time)) > auditGapInterval) && fs.sendDenial(ctx, header, gap) {
		fs.auditGapTimeByUser.Store(header.Uid, time.Now())
	}
}

func (fs *fileSystem) sendDenial(ctx context.Context, header *fuse.InHeader, found denial) (isSent bool) {
	err := fs.client.ReportDenial(ctx, found.directory, found.name, found.operation, found.errno)
	if err != nil {
		fs.logger.Warn("the audit log lacks an entry", "uid", header.Uid, "operation", found.operation, "name", found.name, "error", err)
	}
	return err == nil
}

func (c entryCheck) isPermitted(file *fsclient.Attributes, required acl.Permissions) bool {
	return acl.File{Mode: file.Mode, UID: file.UID, GID: file.GID, ACLs: fsclient.GetACLExtension(file)}.IsPermitted(c.caller, required)
}

// findDenial finds none if the name occurs both inside a path and at its end, because it cannot tell which one was looked up.
func (c entryCheck) findDenial(call pathCall) denial {
	nextName, isLast := call.findComponent(c.name)
	isDirectory := c.file != nil && c.file.IsDir()
	isRegular := c.file != nil && c.file.Mode&syscall.S_IFMT == syscall.S_IFREG
	switch {
	case isDirectory && nextName != "" && !isLast && !c.isPermitted(c.file, acl.Execute):
		return denial{c.file.Handle, nextName, auditlog.Lookup, syscall.EACCES}
	// A regular file with a name that the paths lack is the target of a final symbolic link.
	case nextName == "" && (isLast || isRegular), isLast && isRegular:
		operation, errno := c.checkFinalComponent(call)
		return denial{c.parent.Handle, c.name, operation, errno}
	}
	return denial{}
}

func (c entryCheck) checkFinalComponent(call pathCall) (auditlog.Operation, syscall.Errno) {
	mayChangeEntries := c.isPermitted(c.parent, acl.Write|acl.Execute)
	if c.file == nil {
		if call.operation == auditlog.Create || call.operation == auditlog.Open && call.openFlags&unix.O_CREAT != 0 {
			return auditlog.Create, requireCondition(mayChangeEntries, syscall.EACCES)
		}
		return call.operation, requireCondition(mayChangeEntries || !call.isRenameTarget(c.name), syscall.EACCES)
	}
	isOwner, isSymlink := c.caller.UID == c.file.UID, c.file.Mode&syscall.S_IFMT == syscall.S_IFLNK
	switch {
	case call.operation == auditlog.Delete || call.operation == auditlog.Rename:
		if !mayChangeEntries {
			return call.operation, syscall.EACCES
		}
		return call.operation, requireCondition(c.parent.Mode&syscall.S_ISVTX == 0 || isOwner || c.caller.UID == c.parent.UID, syscall.EPERM)
	case isSymlink:
	case call.operation == auditlog.Open:
		return c.checkOpen(call.openFlags)
	case call.operation == auditlog.Lookup:
		return call.operation, requireCondition(!call.entersDirectory || !c.file.IsDir() || c.isPermitted(c.file, acl.Execute), syscall.EACCES)
	case call.operation == auditlog.Truncate:
		return call.operation, requireCondition(c.file.IsDir() || c.isPermitted(c.file, acl.Write), syscall.EACCES)
	case call.operation == auditlog.Chmod || call.operation == auditlog.SetACL:
		return call.operation, requireCondition(isOwner, syscall.EPERM)
	case call.operation == auditlog.Chown:
		const unchangedID = math.MaxUint32
		isMember := call.gid == c.file.GID || call.gid == c.caller.GID || slices.Contains(c.caller.Groups, call.gid)
		mayChangeUser, mayChangeGroup := call.uid == unchangedID || isOwner && call.uid == c.file.UID, call.gid == unchangedID || isOwner && isMember
		return call.operation, requireCondition(mayChangeUser && mayChangeGroup, syscall.EPERM)
	}
	return call.operation, 0
}

// checkOpen leaves out the opens that need no permission, or fail for another reason first.
func (c entryCheck) checkOpen(flags uint32) (auditlog.Operation, syscall.Errno) {
	required := [...]acl.Permissions{acl.Read, acl.Write, acl.Read | acl.Write, acl.Read | acl.Write}[flags&unix.O_ACCMODE]
	if flags&unix.O_TRUNC != 0 {
		required |= acl.Write
	}
	if flags&fsclient.OpenForExecution != 0 {
		required = acl.Execute
	}
	operation, isChecked := auditlog.Open, flags&unix.O_DIRECTORY == 0
	if c.file.IsDir() {
		operation, isChecked = auditlog.List, required == acl.Read && flags&unix.O_CREAT == 0
	}
	if flags&unix.O_PATH != 0 || flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL {
		isChecked = false
	}
	return operation, requireCondition(!isChecked || c.isPermitted(c.file, required), syscall.EACCES)
}

func requireCondition(isMet bool, errno syscall.Errno) syscall.Errno {
	if isMet {
		return 0
	}
	return errno
}
