package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// OpenResultAudited is a flag of OpenResult which forbids the reuse of the open. Older clients know that bit too.
const OpenResultAudited = OpenResultInQuota

// ReportDenialArgs asks for the audit entry of a call that the kernel of a mount refuses by itself. The call concerns Name in the current directory.
type ReportDenialArgs struct {
	Operation auditlog.Operation
	Name      string
	Status    Status
}

// Opcode implements Args.
func (*ReportDenialArgs) Opcode() Opcode { return OpReportDenial }

// CodeXDR implements xdr.Value.
func (v *ReportDenialArgs) CodeXDR(c *xdr.Codec) {
	const maxTextLength = 255
	xdr.String(c, &v.Operation, maxTextLength)
	xdr.String(c, &v.Name, maxTextLength)
	xdr.Uint32(c, &v.Status)
}
