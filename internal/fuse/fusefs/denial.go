package fusefs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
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
	caller          acl.Caller
	name            string
	isReadOnlyMount bool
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
	if !isAudited || fs.pathCalls.IsChild(header.Pid) {
		return
	}
	traced := readSystemCall(header.Pid)
	call := traced.decodePathCall()
	if errno := fs.findMountRefusal(header, call); errno != 0 {
		fs.reportAuditGap(ctx, header, denial{fs.getHandle(header.NodeId), name, auditlog.Gap, errno})
	}
	if overridesPermissions(header) {
		return
	}
	parent, err := fs.client.GetAttributes(ctx, fs.getHandle(header.NodeId))
	if err != nil {
		return // The directory is gone or the call is interrupted, so that fails for another reason.
	}
	cached := fs.credentials.getContext(header.Caller)
	if call.paths == nil || header.Uid == 0 || traced.is32Bit || cached.hasHiddenGroups || cached.capabilities != nil {
		fs.reportAuditGap(ctx, header, denial{parent.Handle, name, auditlog.Gap, syscall.EACCES})
		return
	}
	findDenial := func(credentials *callerContext) denial {
		return entryCheck{caller: credentials.toACLCaller(), isReadOnlyMount: fs.isReadOnly, name: name, parent: &parent, file: file}.findDenial(call)
	}
	if findDenial(cached).errno == 0 {
		return
	}
	// The cached credentials can lack a new group.
	if found := findDenial(fs.credentials.readContext(header.Caller)); found.operation == auditlog.Gap {
		fs.reportAuditGap(ctx, header, found)
	} else if found.errno != 0 {
		fs.sendDenial(ctx, header, found)
	}
}

// findMountRefusal returns the error with which a bind mount in the caller's namespace would refuse call, or 0. No request
// tells through which mount it has come, so that is a gap. The denials of a read-only file system have entries, except for root's.
func (fs *fileSystem) findMountRefusal(header *fuse.InHeader, call pathCall) syscall.Errno {
	isOpen := call.operation == auditlog.Open
	option, errno := "ro", syscall.EROFS
	switch {
	case call.paths == nil:
		return 0
	case isOpen && call.openFlags&fsclient.OpenForExecution != 0:
		option, errno = "noexec", syscall.EACCES
	case !call.isChange() && (!isOpen || call.openFlags&unix.O_CREAT == 0), fs.isReadOnly && header.Uid != 0:
		return 0
	}
	return requireCondition(!mountpoint.HasMountOption(readThreadFile(header.Pid, "mountinfo"), fs.device, option), errno)
}

// overridesPermissions reports whether the caller is root, and is not known to lack a capability with which the kernel permits every call.
func overridesPermissions(header *fuse.InHeader) bool {
	const required = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER
	var sets [2]unix.CapUserData
	return header.Uid == 0 &&
		(unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(header.Pid)}, &sets[0]) != nil || sets[0].Effective&required == required)
}

func (c *callerContext) toACLCaller() acl.Caller {
	return acl.Caller{UID: c.UID, GID: c.GID, Groups: c.Groups}
}

// reportUnwalkedDirectory follows the GETATTR with which the kernel checks the permissions of a directory. No LOOKUP
// precedes it for the root of a mount, a working directory or a descriptor, and the request does not tell a check from a stat.
func (fs *fileSystem) reportUnwalkedDirectory(ctx context.Context, header *fuse.InHeader, directory *fsclient.Attributes) {
	if !fsclient.IsAudited(directory) || overridesPermissions(header) || fs.pathCalls.IsChild(header.Pid) {
		return
	}
	check := entryCheck{caller: fs.credentials.getContext(header.Caller).toACLCaller()}
	if (header.Uid == 0 || !check.isPermitted(directory, acl.Read|acl.Execute)) && fs.threadWalks.updateWalk(header.Pid, func(*threadWalk) {}).latest.nodeID != header.NodeId {
		fs.reportAuditGap(ctx, header, denial{directory.Handle, "", auditlog.Gap, syscall.EACCES})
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

// findDenial returns a gap if the name occurs both inside a path and at its end, or only in the target of a symbolic link, and the kernel may refuse the call.
func (c entryCheck) findDenial(call pathCall) denial {
	nextName, isLast := call.findComponent(c.name)
	isDirectory := c.file != nil && c.file.IsDir()
	isRegular := c.file != nil && c.file.Mode&syscall.S_IFMT == syscall.S_IFREG
	switch {
	case isDirectory && nextName != "" && !isLast && !c.isPermitted(c.file, acl.Execute):
		return denial{c.file.Handle, nextName, auditlog.Lookup, syscall.EACCES}
	// These calls check the mount before they look up their last component.
	case isDirectory && c.isReadOnlyMount && (call.operation == auditlog.Delete || call.operation == auditlog.Rename) && call.isFinalDirectory(c.name):
		return denial{c.file.Handle, nextName, call.operation, syscall.EROFS}
	// A regular file with a name that the paths lack is the target of a final symbolic link.
	case nextName == "" && (isLast || isRegular), isLast && isRegular:
		operation, errno := c.checkFinalComponent(call)
		return denial{c.parent.Handle, c.name, operation, errno}
	case isLast:
		if _, errno := c.checkFinalComponent(call); errno == 0 && (!isDirectory || c.isPermitted(c.file, acl.Execute)) {
			break
		}
		fallthrough
	case isDirectory && nextName == "" && !c.isPermitted(c.file, acl.Read|acl.Execute):
		return denial{c.parent.Handle, c.name, auditlog.Gap, syscall.EACCES}
	}
	return denial{}
}

func (c entryCheck) checkFinalComponent(call pathCall) (auditlog.Operation, syscall.Errno) {
	mayChangeEntries := c.isPermitted(c.parent, acl.Write|acl.Execute)
	if c.file == nil {
		if call.operation == auditlog.Create || call.operation == auditlog.Open && call.openFlags&unix.O_CREAT != 0 || call.operation == auditlog.Link && call.isTarget(c.name) {
			return auditlog.Create, cmp.Or(
				requireCondition(!c.isReadOnlyMount, syscall.EROFS), requireCondition(mayChangeEntries, syscall.EACCES), requireCondition(!call.createsDevice, syscall.EPERM))
		}
		return call.operation, requireCondition(mayChangeEntries || !call.isTarget(c.name), syscall.EACCES)
	}
	isOwner, isSymlink := c.caller.UID == c.file.UID, c.file.Mode&syscall.S_IFMT == syscall.S_IFLNK
	switch {
	case call.operation == auditlog.Create:
	case call.operation == auditlog.Link:
		// With the setting fs.protected_hardlinks, the kernel refuses such a source.
		return auditlog.Gap, requireCondition(isOwner || call.isTarget(c.name) || c.isPermitted(c.file, acl.Read|acl.Write), syscall.EPERM)
	case c.isReadOnlyMount && call.isChange() && !isSymlink && (call.operation != auditlog.Open || !c.file.IsDir()):
		return call.operation, syscall.EROFS
	case call.operation == auditlog.Delete || call.operation == auditlog.Rename:
		if !mayChangeEntries {
			return call.operation, syscall.EACCES
		}
		// The move of a directory rewrites its entry for the parent.
		movesDirectory := call.operation == auditlog.Rename && c.file.IsDir() && call.changesDirectory() && call.endsPath(0, c.name)
		return call.operation, cmp.Or(
			requireCondition(c.parent.Mode&syscall.S_ISVTX == 0 || isOwner || c.caller.UID == c.parent.UID, syscall.EPERM),
			requireCondition(!movesDirectory || c.isPermitted(c.file, acl.Write), syscall.EACCES))
	case isSymlink:
	case call.operation == auditlog.Open:
		return c.checkOpen(call.openFlags)
	case call.operation == auditlog.Lookup:
		return call.operation, requireCondition(!call.entersDirectory || !c.file.IsDir() || c.isPermitted(c.file, acl.Execute), syscall.EACCES)
	case call.operation == auditlog.Truncate:
		return call.operation, requireCondition(c.file.IsDir() || c.isPermitted(c.file, acl.Write), syscall.EACCES)
	case call.operation == auditlog.Chmod || call.operation == auditlog.SetACL || call.requiresOwner:
		return call.operation, requireCondition(isOwner, syscall.EPERM)
	case call.operation == auditlog.SetTimes:
		return call.operation, requireCondition(isOwner || c.isPermitted(c.file, acl.Write), syscall.EACCES)
	case call.operation == auditlog.GetXattr:
		return call.operation, requireCondition(c.isPermitted(c.file, acl.Read), syscall.EACCES)
	case call.operation == auditlog.SetXattr:
		isSticky := c.file.IsDir() && c.file.Mode&syscall.S_ISVTX != 0
		return call.operation, cmp.Or(requireCondition(isOwner || !isSticky, syscall.EPERM), requireCondition(c.isPermitted(c.file, acl.Write), syscall.EACCES))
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
