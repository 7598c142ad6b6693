package nfsserver

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/delegation"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func newDelegationTable(config Config) *delegation.Table {
	return delegation.NewTable(func(ctx context.Context, client clientstate.Key, subject delegation.Subject) error {
		return config.Sessions.RecallDirectory(ctx, client, subject.Directory, config.Namespace.Handles.Encode(subject.Directory), subject.Name)
	})
}

// delegateDirectory refuses without an error, so that the compound continues. A
// caller that cannot search the directory must not delay its changes.
func (c *compound) delegateDirectory(args *nfs4.DelegateDirectoryArgs) (*nfs4.DelegateDirectoryResult, error) {
	inode, err := c.getCurrentInode()
	if err != nil {
		return nil, err
	}
	result := new(nfs4.DelegateDirectoryResult)
	isSearchable := inode.Type == namespace.TypeDirectory && c.credentials.GetPermissions(&inode)&namespace.PermissionExecute != 0
	if isSearchable && len(args.Name) <= namespace.MaxNameLength && c.delegations.Grant(c.client, delegation.Subject{Directory: inode.ID, Name: args.Name}) {
		result.DurationMilliseconds = uint32(delegation.Duration.Milliseconds())
		// A change that began before the grant sends no recall, so the reply must show it.
		c.view.IncludePendingChangeOf(inode.ID)
	}
	return result, nil
}

// executeOperation recalls the delegations that an operation conflicts with, and executes it.
func (c *compound) executeOperation(args nfs4.Args) (xdr.Value, error) {
	if err := c.checkReadOnly(args); err != nil {
		return nil, err
	}
	var subjectBuffer [4]delegation.Subject
	subjects := nfs4.AppendChangedSubjects(subjectBuffer[:0], args, func(isSaved bool, name string) delegation.Subject {
		if isSaved {
			return delegation.Subject{Directory: c.saved.file, Name: name}
		}
		return delegation.Subject{Directory: c.current.file, Name: name}
	})
	for _, subject := range subjects {
		c.delegations.BeginChange(c.client, subject)
	}
	result, err := c.dispatchOperation(args)
	for _, subject := range subjects {
		c.delegations.EndChange(subject)
	}
	return result, err
}
