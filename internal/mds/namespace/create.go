package namespace

import (
	"cmp"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MaxSymlinkLength is the largest length of the target of a symbolic link, in bytes.
const MaxSymlinkLength = 4095

// CreateRequest describes a new file.
type CreateRequest struct {
	Type FileType
	// Attributes override the defaults: the caller's IDs, the current time, and mode 0755 for a
	// directory or 0644 for another file.
	Attributes Attributes
	// Umask is removed from the mode, unless the directory has a default ACL, which then limits the mode.
	Umask uint32
	// Device applies to a device node.
	Device Device
	// SymlinkTarget applies to a symbolic link.
	SymlinkTarget string
	// Verifier, if not nil, is stored with a regular file.
	Verifier *[8]byte
	// IgnoresQuotaLimit is for an operator's restore, which may exceed a quota.
	IgnoresQuotaLimit bool
}

func (r *CreateRequest) check() error {
	switch {
	case r.Type < TypeRegular || r.Type > TypeFIFO:
		return syscall.EINVAL
	case r.Type != TypeSymlink:
		return nil
	case len(r.SymlinkTarget) > MaxSymlinkLength:
		return syscall.ENAMETOOLONG
	case r.SymlinkTarget == "" || strings.ContainsRune(r.SymlinkTarget, 0):
		return syscall.EINVAL
	}
	return nil
}

// Create creates a file with name in directory. An existing name gives EEXIST, even without write
// permission on the directory.
func (n *Namespace) Create(
	caller Credentials, directory object.FileID, name string, request CreateRequest, hook BatchHook,
) (Inode, ChangeInfo, error) {
	if err := request.check(); err != nil {
		return Inode{}, ChangeInfo{}, err
	}
	id := object.FileID(n.leader.AllocateID())
	target := resolution{Location: Location{directory, name}}
	t, err := n.lockLocations(caller, id, 0, &target)
	if err != nil {
		return Inode{}, ChangeInfo{}, err
	}
	defer t.release()
	if target.file != nil {
		return Inode{}, ChangeInfo{}, syscall.EEXIST
	}
	if err := caller.CheckPermission(target.directory, permissionChangeEntries); err != nil {
		return Inode{}, ChangeInfo{}, err
	}
	if !request.IgnoresQuotaLimit {
		if err := t.admitFile(n.quotas.find(target.directory.quota.id), QuotaAmount{FileCount: 1}); err != nil {
			return Inode{}, ChangeInfo{}, err
		}
	}
	now := n.Now()
	inode := t.insertInode(n.makeInode(id, target.directory, &request, now))
	if err := setInitialAttributes(caller, target.directory, inode, &request, now); err != nil {
		return Inode{}, ChangeInfo{}, err
	}
	if err := t.setEntry(&target, inode, now); err != nil {
		return Inode{}, ChangeInfo{}, err
	}
	if request.Type == TypeSymlink {
		t.batch.Set(makeFileKey(symlinkTable, id), []byte(request.SymlinkTarget))
	}
	if request.Type == TypeDirectory {
		n.names.Load().markCovered(id)
	}
	change := t.writeDirectory(&target, now)
	t.commit(hook, id)
	return *inode, change, nil
}

// makeInode returns a new inode with the defaults of its type and no owner.
func (n *Namespace) makeInode(id object.FileID, directory *Inode, request *CreateRequest, now int64) Inode {
	inode := Inode{ID: id, Type: request.Type, Mode: 0o644, LinkCount: 1, AccessTime: now, ModifyTime: now}
	inode.quota.id = directory.quota.id
	switch request.Type {
	case TypeRegular:
		inode.MirrorCount = cmp.Or(directory.MirrorCount, n.defaultMirrorCount)
		if request.Verifier != nil {
			inode.Verifier, inode.HasVerifier = *request.Verifier, true
		}
	case TypeDirectory:
		inode.Mode, inode.LinkCount, inode.Size, inode.MirrorCount = 0o755, 2, directorySize, directory.MirrorCount
	case TypeSymlink:
		inode.Mode, inode.Size = 0o777, uint64(len(request.SymlinkTarget))
	case TypeBlockDevice, TypeCharacterDevice:
		inode.Device = request.Device
	}
	return inode
}

// setInitialAttributes sets the owner, group, mode, ACLs and timestamps of a new inode in directory.
func setInitialAttributes(caller Credentials, directory, inode *Inode, request *CreateRequest, now int64) error {
	if inode.Type.IsDevice() && !caller.isSuperuser() {
		return syscall.EPERM
	}
	inheritsGroup := directory.Mode&ModeSetGID != 0
	inode.UID, inode.GID = caller.UID, caller.GID
	if inheritsGroup {
		inode.GID = directory.GID
	}
	attributes := request.Attributes
	if err := caller.CheckAttributes(inode, attributes); err != nil {
		return err
	}
	if inode.Type != TypeSymlink {
		inode.ACLs, inode.Mode = directory.ACLs.DeriveChild(*cmp.Or(attributes.Mode, &inode.Mode), request.Umask, inode.Type == TypeDirectory)
		attributes.Mode = nil
	}
	attributes.assignTo(inode, now)
	if !caller.canKeepSetGID(inode) {
		inode.Mode &^= ModeSetGID
	}
	if inheritsGroup && inode.Type == TypeDirectory {
		inode.Mode |= ModeSetGID
	}
	return nil
}

// ReadSymlink returns the target of the symbolic link id, or EINVAL for another type.
func (n *Namespace) ReadSymlink(id object.FileID) (string, error) {
	if IsInSnapshot(id) {
		if records, err := n.readSnapshotRecords(id); err != nil || records.symlinkTarget != "" {
			return records.symlinkTarget, err
		}
	}
	target, found, err := n.leader.Get(makeFileKey(symlinkTable, id))
	if err != nil || found {
		return string(target), err
	}
	if _, err := n.GetInode(id); err != nil {
		return "", err
	}
	return "", syscall.EINVAL
}
