package differential

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
)

func (r *run) generateACLCall() call {
	return choose(r,
		r.generateACLChange, r.generateACLChange, r.generateACLChange, r.generateACLQuery, r.generateACLQuery,
		r.generateCreationWithUmask, r.generateCreationWithUmask, r.generateCreationWithUmask,
		r.generatePermissionCheck, r.generatePermissionCheck, r.generatePermissionCheck,
		r.generateRemoval, r.generateRenameOrLink, r.generateAttributeChange, r.generateInspection, r.generateHostSwitch,
	)()
}

func (r *run) generateACLChange() call {
	name, xattrName := r.chooseName(), choose(r, acl.AccessXattrName, acl.DefaultXattrName)
	var ids []uint32
	for _, candidate := range users {
		ids = append(ids, uint32(candidate.id))
	}
	ids = slices.Compact(ids)
	list := acltest.GenerateACL(r.random, ids, append(slices.Clone(ids), sharedGroupID))
	set := makePathCall(name, fmt.Sprintf("set %s to %s", xattrName, list), func(path string) error {
		return unix.Setxattr(path, xattrName, list.EncodeXattr(), 0)
	})
	return choose(r, set, set, set, makePathCall(name, "remove "+xattrName, func(path string) error { return unix.Removexattr(path, xattrName) }))
}

func (r *run) generateACLQuery() call {
	name := r.chooseName()
	return call{name + ": read the ACLs", func(t *target) (any, error) { return t.describeACLs(name), nil }}
}

func (t *target) describeACLs(name string) string {
	buffer := make([]byte, unix.PathMax)
	count, err := unix.Listxattr(t.getPath(name), buffer)
	description := fmt.Sprint(slices.Sorted(strings.SplitSeq(string(buffer[:max(count, 0)]), "\x00")), err)
	for _, xattrName := range []string{acl.AccessXattrName, acl.DefaultXattrName} {
		count, err := unix.Getxattr(t.getPath(name), xattrName, buffer)
		list, decodeErr := acl.DecodeXattr(buffer[:max(count, 0)])
		description += fmt.Sprint(" ", list, errors.Join(err, decodeErr))
	}
	return description
}

func (r *run) generateCreationWithUmask() call {
	mode, umask := r.chooseMode(), choose(r, 0, 0o022, 0o077)
	directoryMode := mode | choose[uint32](r, 0, unix.S_ISGID)
	makeCall := func(name, description string, create func(path string) error) call {
		return makePathCall(name, fmt.Sprintf("%s %#o with umask %#o", description, mode, umask), func(path string) error {
			defer unix.Umask(unix.Umask(umask))
			return create(path)
		})
	}
	return choose(r,
		makeCall(r.chooseDirectoryName(), "mkdir", func(path string) error { return unix.Mkdir(path, mode) }),
		makeCall(r.chooseFileName(), "mknod", func(path string) error { return unix.Mknod(path, unix.S_IFREG|mode, 0) }),
		makeCall(r.chooseFileName(), "create", func(path string) error { return openAndClose(path, unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC, mode) }),
		makePathCall(r.chooseDirectoryName(), fmt.Sprintf("chmod the directory to %#o", directoryMode), func(path string) error { return unix.Chmod(path+"/", directoryMode) }))
}

func (r *run) generatePermissionCheck() call {
	name, mask, flags := r.chooseName(), r.random.Uint32N(8), choose(r, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR)
	return choose(r,
		makePathCall(name, fmt.Sprint("access ", mask), func(path string) error { return unix.Faccessat2(unix.AT_FDCWD, path, mask, unix.AT_EACCESS) }),
		makePathCall(name, fmt.Sprint("open with flags ", flags), func(path string) error { return openAndClose(path, flags, 0) }))
}

func openAndClose(path string, flags int, mode uint32) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, mode)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}
