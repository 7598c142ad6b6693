package nfsserver

import (
	"fmt"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// auditEvent is what an operation requests, in the terms of the audit log.
type auditEvent struct {
	operation auditlog.Operation
	// subject and target become the two paths of the entry. Without a name, one stands for its Directory, of any type.
	subject, target namespace.Location
	detail          string
	// isChange means that the batch of a success has the entry.
	isChange bool
}

var nameByFileType = map[nfs4.FileType]string{
	nfs4.TypeDirectory: "directory", nfs4.TypeSymlink: "symlink", nfs4.TypeFIFO: "fifo", nfs4.TypeSocket: "socket",
	nfs4.TypeBlockDevice: "block device", nfs4.TypeCharacterDevice: "character device",
}

func locateFile(file object.FileID) namespace.Location { return namespace.Location{Directory: file} }

// listEvents requires the filehandles from before the operation, which a failure keeps.
func (c *compound) listEvents(arguments nfs4.Args) []auditEvent {
	event := auditEvent{subject: locateFile(c.current.file)}
	switch args := arguments.(type) {
	case *nfs4.OpenArgs:
		event.operation, event.subject.Name, event.detail = auditlog.Open, args.Name, describeAccess(args)
		if args.Create {
			event.operation, event.isChange = auditlog.Create, true
		}
	case *nfs4.CreateArgs:
		event.operation, event.subject.Name, event.detail, event.isChange = auditlog.Create, args.Name, nameByFileType[args.Type], true
	case *nfs4.RemoveArgs:
		event.operation, event.subject.Name, event.isChange = auditlog.Delete, args.Name, true
	case *nfs4.LinkArgs:
		event = auditEvent{operation: auditlog.Link, subject: locateFile(c.saved.file), target: c.locateEntry(args.Name), isChange: true}
	case *nfs4.RenameArgs:
		source := namespace.Location{Directory: c.saved.file, Name: args.OldName}
		event = auditEvent{operation: auditlog.Rename, subject: source, target: c.locateEntry(args.NewName), isChange: true}
	case *nfs4.SetAttrArgs:
		return c.listAttributeEvents(event.subject, &args.Attributes)
	case *nfs4.LookupArgs:
		event.operation, event.subject.Name = auditlog.Lookup, args.Name
	case *nfs4.ReadDirArgs:
		event.operation = auditlog.List
	case *nfs4.ReadArgs:
		event.operation = auditlog.Read
	case *nfs4.WriteArgs, *nfs4.AllocateArgs, *nfs4.CloneArgs:
		event.operation = auditlog.Write
	case *nfs4.GetXattrArgs:
		event.operation = auditlog.GetXattr
	case *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		event.operation = auditlog.SetXattr
	case *nfs4.ReportDenialArgs:
		event.operation, event.subject.Name = args.Operation, args.Name
	default:
		return nil
	}
	return []auditEvent{event}
}

func (c *compound) locateEntry(name string) namespace.Location {
	return namespace.Location{Directory: c.current.file, Name: name}
}

func describeAccess(args *nfs4.OpenArgs) string {
	switch access := args.ShareAccess & nfs4.ShareAccessBoth; {
	case args.ShareAccess&nfs4.ShareAccessExecute != 0:
		return "execute"
	case access == nfs4.ShareAccessRead:
		return "read"
	case access == nfs4.ShareAccessWrite:
		return "write"
	}
	return "read-write"
}

func (c *compound) listAttributeEvents(file namespace.Location, attributes *nfs4.Attributes) (events []auditEvent) {
	mask := attributes.Mask
	addChange := func(isRequested bool, operation auditlog.Operation, detail string) {
		if isRequested {
			events = append(events, auditEvent{operation: operation, subject: file, detail: detail, isChange: true})
		}
	}
	addChange(mask.Has(nfs4.AttrSize), auditlog.Truncate, fmt.Sprint(attributes.Size))
	addChange(mask.Has(nfs4.AttrOwner) || mask.Has(nfs4.AttrOwnerGroup), auditlog.Chown, attributes.Owner+":"+attributes.OwnerGroup)
	addChange(mask.Has(nfs4.AttrMode), auditlog.Chmod, fmt.Sprintf("%04o", attributes.Mode))
	if mask.Has(nfs4.AttrACL) || mask.Has(nfs4.AttrAccessACL) || mask.Has(nfs4.AttrDefaultACL) {
		addChange(true, auditlog.SetACL, c.describeACLs(attributes))
	}
	if len(events) == 0 {
		events = append(events, auditEvent{operation: auditlog.SetTimes, subject: file})
	}
	return events
}

func (c *compound) describeACLs(attributes *nfs4.Attributes) string {
	inode, err := c.namespace.ReadUnlockedInode(c.current.file)
	if err != nil {
		return ""
	}
	var parts []string
	access, defaults, _ := decodeACLs(attributes, inode.Type, inode.UID) // An invalid ACL has no text.
	if inode.Type != namespace.TypeDirectory {
		defaults = nil
	}
	for index, list := range [...]*acl.ACL{access, defaults} {
		if list != nil {
			parts = append(parts, fmt.Sprintf("%s [%v]", [...]string{"access", "default"}[index], *list))
		}
	}
	return strings.Join(parts, " ")
}
