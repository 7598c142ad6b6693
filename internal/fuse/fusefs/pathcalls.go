package fusefs

import (
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// pathCall is a system call that takes paths. It has none if the call is unknown.
type pathCall struct {
	// operation is auditlog.Lookup for a call that needs no right on the last component, except for entersDirectory.
	operation       auditlog.Operation
	entersDirectory bool
	// paths holds the components of each path.
	paths     [][]string
	openFlags uint32
	// uid and gid are the arguments of auditlog.Chown.
	uid, gid uint32
	// requiresOwner means that auditlog.SetTimes has explicit times, for which write permission is not enough.
	requiresOwner bool
	// createsDevice requires CAP_MKNOD.
	createsDevice bool
}

// callSignature describes the arguments of a system call. Its flags, IDs or attribute name follow the path.
type callSignature struct {
	operation   auditlog.Operation
	pathIndexes []int
}

// legacyCreateNumber is creat(2) on x86-64.
const legacyCreateNumber = 85

// legacyMknodNumber is mknod(2) on x86-64.
const legacyMknodNumber = 133

var signatureByNumber = listCallSignatures()

func listCallSignatures() map[int]callSignature {
	first, second := []int{0}, []int{1}
	signatures := map[int]callSignature{
		unix.SYS_OPENAT: {auditlog.Open, second}, unix.SYS_OPENAT2: {auditlog.Open, second},
		unix.SYS_EXECVE: {auditlog.Open, first}, unix.SYS_EXECVEAT: {auditlog.Open, second},
		unix.SYS_MKDIRAT: {auditlog.Create, second}, unix.SYS_MKNODAT: {auditlog.Create, second},
		unix.SYS_SYMLINKAT: {auditlog.Create, []int{2}}, unix.SYS_LINKAT: {auditlog.Link, []int{1, 3}},
		unix.SYS_UNLINKAT: {auditlog.Delete, second}, unix.SYS_TRUNCATE: {auditlog.Truncate, first},
		unix.SYS_RENAMEAT: {auditlog.Rename, []int{1, 3}}, unix.SYS_RENAMEAT2: {auditlog.Rename, []int{1, 3}},
		unix.SYS_FCHMODAT: {auditlog.Chmod, second}, unix.SYS_FCHMODAT2: {auditlog.Chmod, second}, unix.SYS_FCHOWNAT: {auditlog.Chown, second},
		unix.SYS_SETXATTR: {auditlog.SetACL, first}, unix.SYS_LSETXATTR: {auditlog.SetACL, first},
		unix.SYS_REMOVEXATTR: {auditlog.SetACL, first}, unix.SYS_LREMOVEXATTR: {auditlog.SetACL, first},
		unix.SYS_STATX: {auditlog.Lookup, second}, unix.SYS_NEWFSTATAT: {auditlog.Lookup, second}, unix.SYS_CHDIR: {auditlog.Lookup, first},
		unix.SYS_GETXATTR: {auditlog.GetXattr, first}, unix.SYS_LGETXATTR: {auditlog.GetXattr, first}, unix.SYS_UTIMENSAT: {auditlog.SetTimes, second},
		unix.SYS_LISTXATTR: {auditlog.Lookup, first}, unix.SYS_LLISTXATTR: {auditlog.Lookup, first}, unix.SYS_STATFS: {auditlog.Lookup, first},
		unix.SYS_READLINKAT: {auditlog.Lookup, second}, unix.SYS_FACCESSAT: {auditlog.Lookup, second}, unix.SYS_FACCESSAT2: {auditlog.Lookup, second},
	}
	if runtime.GOARCH == "amd64" {
		// open, creat, stat, lstat, rename, mkdir, rmdir, link, unlink, symlink, chmod, chown, lchown, mknod, access and readlink
		maps.Copy(signatures, map[int]callSignature{
			legacyOpenNumber: {auditlog.Open, first}, legacyCreateNumber: {auditlog.Open, first}, 4: {auditlog.Lookup, first}, 6: {auditlog.Lookup, first},
			82: {auditlog.Rename, []int{0, 1}}, 83: {auditlog.Create, first}, 84: {auditlog.Delete, first}, 86: {auditlog.Link, []int{0, 1}},
			87: {auditlog.Delete, first}, 88: {auditlog.Create, second}, 90: {auditlog.Chmod, first}, 92: {auditlog.Chown, first},
			94: {auditlog.Chown, first}, legacyMknodNumber: {auditlog.Create, first}, legacyAccessNumber: {auditlog.Lookup, first}, 89: {auditlog.Lookup, first},
		})
	}
	return signatures
}

func (c systemCall) decodePathCall() pathCall {
	signature, isKnown := signatureByNumber[c.number]
	if !isKnown {
		return pathCall{}
	}
	call := pathCall{operation: signature.operation, entersDirectory: c.number == unix.SYS_CHDIR}
	for _, index := range signature.pathIndexes {
		components := strings.Split(c.readPath(c.arguments[index]), "/")
		call.paths = append(call.paths, slices.DeleteFunc(components, func(name string) bool { return name == "" || name == "." }))
	}
	following := c.arguments[signature.pathIndexes[0]+1:]
	call.openFlags, call.uid, call.gid = uint32(following[0])&^fsclient.OpenForExecution, uint32(following[0]), uint32(following[1])
	switch {
	case c.number == unix.SYS_EXECVE || c.number == unix.SYS_EXECVEAT:
		call.openFlags = fsclient.OpenForExecution
	case c.number == legacyCreateNumber:
		call.openFlags = unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC
	case c.number == unix.SYS_OPENAT2:
		// The flags are the first field of struct open_how.
		call.openFlags = uint32(append(readThreadMemory[uint64](c.threadID, following[0], 1), unix.O_PATH)[0])
	case call.operation == auditlog.SetACL && !slices.Contains(aclXattrNames, c.readPath(following[0])):
		call.operation = selectXattrOperation(auditlog.SetXattr, c.readPath(following[0]))
	case call.operation == auditlog.GetXattr:
		call.operation = selectXattrOperation(auditlog.GetXattr, c.readPath(following[0]))
	case call.operation == auditlog.SetTimes && following[0] != 0:
		times := readThreadMemory[unix.Timespec](c.threadID, following[0], 2)
		call.requiresOwner = slices.ContainsFunc(times, func(value unix.Timespec) bool { return value.Nsec != unix.UTIME_NOW })
		if !slices.ContainsFunc(times, func(value unix.Timespec) bool { return value.Nsec != unix.UTIME_OMIT }) {
			call.operation = auditlog.Lookup
		}
	case c.number == unix.SYS_MKNODAT || c.number == legacyMknodNumber:
		call.createsDevice = following[0]&unix.S_IFMT == unix.S_IFCHR || following[0]&unix.S_IFMT == unix.S_IFBLK
	}
	return call
}

// selectXattrOperation returns auditlog.Lookup unless the permissions of the file decide about the attribute name.
func selectXattrOperation(operation auditlog.Operation, name string) auditlog.Operation {
	if strings.HasPrefix(name, "user.") {
		return operation
	}
	return auditlog.Lookup
}

// isChange reports whether a read-only mount refuses the call.
func (c pathCall) isChange() bool {
	if c.operation == auditlog.Open {
		return c.openFlags&unix.O_PATH == 0 && c.openFlags&(unix.O_ACCMODE|unix.O_TRUNC) != 0
	}
	return c.operation != auditlog.Lookup && c.operation != auditlog.GetXattr
}

// findComponent returns a component that follows name in a path, if there is one, and whether name ends a path.
func (c pathCall) findComponent(name string) (nextName string, isLast bool) {
	for _, components := range c.paths {
		if index := slices.Index(components, name); index >= 0 && index < len(components)-1 {
			nextName = components[index+1]
		}
		isLast = isLast || len(components) > 0 && components[len(components)-1] == name
	}
	return nextName, isLast
}

// isTarget reports whether name is the new name of a rename or a link.
func (c pathCall) isTarget(name string) bool { return len(c.paths) > 1 && c.endsPath(1, name) }

func (c pathCall) endsPath(pathIndex int, name string) bool {
	components := c.paths[pathIndex]
	return len(components) > 0 && components[len(components)-1] == name
}

// isFinalDirectory reports whether name directly precedes the last component of a path.
func (c pathCall) isFinalDirectory(name string) bool {
	return slices.ContainsFunc(c.paths, func(components []string) bool { return len(components) > 1 && components[len(components)-2] == name })
}

// changesDirectory reports whether the paths of a rename name different directories.
func (c pathCall) changesDirectory() bool {
	getDirectory := func(components []string) []string { return components[:max(len(components)-1, 0)] }
	return !slices.Equal(getDirectory(c.paths[0]), getDirectory(c.paths[1]))
}
