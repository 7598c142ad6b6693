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
}

// callSignature describes the arguments of a system call. Its flags, IDs or attribute name follow the path.
type callSignature struct {
	operation   auditlog.Operation
	pathIndexes []int
}

// legacyCreateNumber is creat(2) on x86-64.
const legacyCreateNumber = 85

var signatureByNumber = listCallSignatures()

func listCallSignatures() map[int]callSignature {
	first, second := []int{0}, []int{1}
	signatures := map[int]callSignature{
		unix.SYS_OPENAT: {auditlog.Open, second}, unix.SYS_OPENAT2: {auditlog.Open, second},
		unix.SYS_EXECVE: {auditlog.Open, first}, unix.SYS_EXECVEAT: {auditlog.Open, second},
		unix.SYS_MKDIRAT: {auditlog.Create, second}, unix.SYS_MKNODAT: {auditlog.Create, second},
		unix.SYS_SYMLINKAT: {auditlog.Create, []int{2}}, unix.SYS_LINKAT: {auditlog.Create, []int{3}},
		unix.SYS_UNLINKAT: {auditlog.Delete, second}, unix.SYS_TRUNCATE: {auditlog.Truncate, first},
		unix.SYS_RENAMEAT: {auditlog.Rename, []int{1, 3}}, unix.SYS_RENAMEAT2: {auditlog.Rename, []int{1, 3}},
		unix.SYS_FCHMODAT: {auditlog.Chmod, second}, unix.SYS_FCHMODAT2: {auditlog.Chmod, second}, unix.SYS_FCHOWNAT: {auditlog.Chown, second},
		unix.SYS_SETXATTR: {auditlog.SetACL, first}, unix.SYS_LSETXATTR: {auditlog.SetACL, first},
		unix.SYS_REMOVEXATTR: {auditlog.SetACL, first}, unix.SYS_LREMOVEXATTR: {auditlog.SetACL, first},
		unix.SYS_STATX: {auditlog.Lookup, second}, unix.SYS_NEWFSTATAT: {auditlog.Lookup, second}, unix.SYS_CHDIR: {auditlog.Lookup, first},
	}
	if runtime.GOARCH == "amd64" {
		// open, creat, stat, lstat, rename, mkdir, rmdir, link, unlink, symlink, chmod, chown, lchown and mknod
		maps.Copy(signatures, map[int]callSignature{
			legacyOpenNumber: {auditlog.Open, first}, legacyCreateNumber: {auditlog.Open, first}, 4: {auditlog.Lookup, first}, 6: {auditlog.Lookup, first},
			82: {auditlog.Rename, []int{0, 1}}, 83: {auditlog.Create, first}, 84: {auditlog.Delete, first}, 86: {auditlog.Create, second},
			87: {auditlog.Delete, first}, 88: {auditlog.Create, second}, 90: {auditlog.Chmod, first}, 92: {auditlog.Chown, first},
			94: {auditlog.Chown, first}, 133: {auditlog.Create, first},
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
		call.operation = auditlog.Lookup
	}
	return call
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

func (c pathCall) isRenameTarget(name string) bool {
	return c.operation == auditlog.Rename && len(c.paths[1]) > 0 && c.paths[1][len(c.paths[1])-1] == name
}
