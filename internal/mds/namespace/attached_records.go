package namespace

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// attachedRecords is a copy of the records that belong to an inode, for the trash or a snapshot.
type attachedRecords struct {
	symlinkTarget string
	// xattrs ascends by name.
	xattrs []retainedXattr
}

type retainedXattr struct{ name, value string }

func (r *attachedRecords) codeAttachedRecords(c *xdr.Codec) {
	xdr.String(c, &r.symlinkTarget, MaxSymlinkLength)
	xdr.SliceFunc(c, &r.xattrs, MaxXattrCount, func(c *xdr.Codec, xattr *retainedXattr) {
		xdr.String(c, &xattr.name, MaxXattrNameLength)
		xdr.String(c, &xattr.value, MaxXattrValueLength)
	})
}

func (r *attachedRecords) findXattr(name string) (value []byte, found bool) {
	if index := slices.IndexFunc(r.xattrs, func(xattr retainedXattr) bool { return xattr.name == name }); index >= 0 {
		return []byte(r.xattrs[index].value), true
	}
	return nil, false
}

func (r *attachedRecords) listXattrNames() (names []string) {
	for _, xattr := range r.xattrs {
		names = append(names, xattr.name)
	}
	return names
}

func (n *Namespace) readAttachedRecords(inode *Inode) (records attachedRecords, err error) {
	if inode.Type == TypeSymlink {
		target, _, err := n.leader.Get(makeFileKey(symlinkTable, inode.ID))
		if err != nil {
			return records, err
		}
		records.symlinkTarget = string(target)
	}
	if inode.xattrCount == 0 {
		return records, nil
	}
	err = n.leader.Scan(makeFileKey(xattrTable, inode.ID), makeFileKey(xattrTable, inode.ID+1), func(key, value []byte) bool {
		records.xattrs = append(records.xattrs, retainedXattr{name: string(key[fileKeyLength:]), value: string(value)})
		return true
	})
	return records, err
}

func (t *transaction) writeAttachedRecords(id object.FileID, records *attachedRecords) {
	if records.symlinkTarget != "" {
		t.batch.Set(makeFileKey(symlinkTable, id), []byte(records.symlinkTarget))
	}
	for _, xattr := range records.xattrs {
		t.batch.Set(makeXattrKey(id, xattr.name), []byte(xattr.value))
	}
}
