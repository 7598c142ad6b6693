package fsclient

import (
	"context"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// IsAudited reports whether the file of attributes is in an audited tree.
func IsAudited(attributes *Attributes) bool { return attributes.isAudited }

// ReportDenial returns once the audit log has an entry for the caller's refused operation on name in parent. errno is EACCES or EPERM.
func (c *Client) ReportDenial(ctx context.Context, parent Handle, name string, operation auditlog.Operation, errno syscall.Errno) error {
	return c.callAt(ctx, location{base: parent}, nfs4.Operation{Args: &nfs4.ReportDenialArgs{Operation: operation, Name: name, Status: nfs4.ToStatus(errno)}})
}
