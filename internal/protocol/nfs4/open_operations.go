package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// ShareAccess is the access of an open. The bits outside ShareAccessBoth are
// delegation preferences.
type ShareAccess uint32

// Bits of ShareAccess.
const (
	ShareAccessRead             ShareAccess = 1
	ShareAccessWrite            ShareAccess = 2
	ShareAccessBoth             ShareAccess = 3
	ShareAccessDelegationMask   ShareAccess = 0xff00
	ShareAccessNoDelegation     ShareAccess = 0x0400
	ShareAccessCancelDelegation ShareAccess = 0x0500
	// ShareAccessAsOwner is private. With ClaimFH, it opens a file whatever its mode, for its owner or for a user whose open of it has expired.
	ShareAccessAsOwner ShareAccess = 0x40000000
	// ShareAccessPush is private, and asks for CB_PUSH_VERSIONS.
	ShareAccessPush ShareAccess = 0x08000000
	// ShareAccessExecute is private, and marks a running program. It excludes the write access of other clients.
	ShareAccessExecute ShareAccess = 0x04000000
	// ShareAccessAppend is private, and marks an open with O_APPEND and without O_TRUNC.
	ShareAccessAppend ShareAccess = 0x00800000
	// ShareAccessUnsavedWrites states in a reclaim that the client has unsaved writes, for which it will need a grant.
	// It is the hint OPEN4_SHARE_ACCESS_WANT_PUSH_DELEG_WHEN_UNCONTENDED, which a server without delegations ignores.
	ShareAccessUnsavedWrites ShareAccess = 0x20000
)

// ShareDeny is the access that an open denies to other opens.
type ShareDeny uint32

// Values of ShareDeny.
const (
	ShareDenyNone ShareDeny = iota
	ShareDenyRead
	ShareDenyWrite
	ShareDenyBoth
)

// CreateMode states how a creating OPEN treats an existing file.
type CreateMode uint32

// Values of CreateMode.
const (
	CreateUnchecked CreateMode = iota
	CreateGuarded
	CreateExclusive
	CreateExclusive41
)

// ClaimType states how OPEN identifies the file.
type ClaimType uint32

// Values of ClaimType.
const (
	ClaimNull ClaimType = iota
	ClaimPrevious
	ClaimDelegateCurrent
	ClaimDelegatePrevious
	ClaimFH
	ClaimDelegateCurrentFH
	ClaimDelegatePreviousFH
)

// DelegationType is the type of a delegation. OpenResult can hold only
// DelegationNone and DelegationNoneExtended.
type DelegationType uint32

// Values of DelegationType.
const (
	DelegationNone DelegationType = iota
	DelegationRead
	DelegationWrite
	DelegationNoneExtended
)

// Values of OpenResult.NoDelegationReason.
const (
	NoDelegationNotRequested    = 0
	NoDelegationContention      = 1
	NoDelegationResource        = 2
	NoDelegationUnsupportedType = 3
	NoDelegationCancelled       = 7
)

// Bits of OpenResult.Flags.
const (
	OpenResultPOSIXLocks       = 0x4
	OpenResultPreserveUnlinked = 0x8
	OpenResultMayNotifyLock    = 0x20
	// OpenResultUpdatedRemotely is private to mirrorfs. Another client has the file open for reading and writing.
	OpenResultUpdatedRemotely = 0x4000_0000
	// OpenResultInQuota is private too, and follows only RENEW_CACHE. The file counts in a directory quota.
	OpenResultInQuota = 0x1000_0000
)

// OpenArgs holds the arguments of OPEN.
type OpenArgs struct {
	ShareAccess       ShareAccess
	ShareDeny         ShareDeny
	Owner             StateOwner
	Create            bool
	CreateMode        CreateMode // if Create
	Verifier          Verifier   // for both exclusive modes
	Attributes        Attributes // for every mode except CreateExclusive
	Claim             ClaimType
	Name              string         // for claims relative to a directory
	DelegationType    DelegationType // for ClaimPrevious
	DelegationStateID StateID        // for claims of a current delegation
}

// Opcode implements Args.
func (*OpenArgs) Opcode() Opcode { return OpOpen }

// CodeXDR implements xdr.Value.
func (v *OpenArgs) CodeXDR(c *xdr.Codec) {
	codeUnusedSequence(c)
	xdr.Uint32(c, &v.ShareAccess)
	xdr.Uint32(c, &v.ShareDeny)
	v.Owner.CodeXDR(c)
	if xdr.Bool(c, &v.Create); v.Create {
		v.codeCreation(c)
	}
	v.codeClaim(c)
}

func (v *OpenArgs) codeCreation(c *xdr.Codec) {
	switch xdr.Uint32(c, &v.CreateMode); v.CreateMode {
	case CreateUnchecked, CreateGuarded:
		v.Attributes.CodeXDR(c)
	case CreateExclusive:
		v.Verifier.CodeXDR(c)
	case CreateExclusive41:
		v.Verifier.CodeXDR(c)
		v.Attributes.CodeXDR(c)
	default:
		c.FailInvalid("create mode", uint32(v.CreateMode))
	}
}

func (v *OpenArgs) codeClaim(c *xdr.Codec) {
	switch xdr.Uint32(c, &v.Claim); v.Claim {
	case ClaimNull, ClaimDelegatePrevious:
		codeText(c, &v.Name)
	case ClaimPrevious:
		xdr.Uint32(c, &v.DelegationType)
	case ClaimDelegateCurrent:
		v.DelegationStateID.CodeXDR(c)
		codeText(c, &v.Name)
	case ClaimDelegateCurrentFH:
		v.DelegationStateID.CodeXDR(c)
	case ClaimFH, ClaimDelegatePreviousFH:
	default:
		c.FailInvalid("claim type", uint32(v.Claim))
	}
}

// OpenResult is the result of OPEN.
type OpenResult struct {
	StateID            StateID
	ChangeInfo         ChangeInfo
	Flags              uint32
	AttributesSet      Bitmap
	DelegationType     DelegationType
	NoDelegationReason uint32 // for DelegationNoneExtended
}

// CodeXDR implements xdr.Value.
func (v *OpenResult) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	v.ChangeInfo.CodeXDR(c)
	xdr.Uint32(c, &v.Flags)
	v.AttributesSet.CodeXDR(c)
	xdr.Uint32(c, &v.DelegationType)
	switch v.DelegationType {
	case DelegationNone:
	case DelegationNoneExtended:
		xdr.Uint32(c, &v.NoDelegationReason)
		if v.NoDelegationReason == NoDelegationContention || v.NoDelegationReason == NoDelegationResource {
			willNotify := false
			xdr.Bool(c, &willNotify)
		}
	default:
		c.FailInvalid("delegation type", uint32(v.DelegationType))
	}
}

// OpenDowngradeArgs holds the arguments of OPEN_DOWNGRADE.
type OpenDowngradeArgs struct {
	StateID     StateID
	ShareAccess ShareAccess
	ShareDeny   ShareDeny
}

// Opcode implements Args.
func (*OpenDowngradeArgs) Opcode() Opcode { return OpOpenDowngrade }

// CodeXDR implements xdr.Value.
func (v *OpenDowngradeArgs) CodeXDR(c *xdr.Codec) {
	v.StateID.CodeXDR(c)
	codeUnusedSequence(c)
	xdr.Uint32(c, &v.ShareAccess)
	xdr.Uint32(c, &v.ShareDeny)
}

// OpenDowngradeResult is the result of OPEN_DOWNGRADE.
type OpenDowngradeResult struct {
	StateID StateID
}

// CodeXDR implements xdr.Value.
func (v *OpenDowngradeResult) CodeXDR(c *xdr.Codec) { v.StateID.CodeXDR(c) }

// CloseArgs holds the arguments of CLOSE.
type CloseArgs struct {
	StateID StateID
}

// Opcode implements Args.
func (*CloseArgs) Opcode() Opcode { return OpClose }

// CodeXDR implements xdr.Value.
func (v *CloseArgs) CodeXDR(c *xdr.Codec) {
	codeUnusedSequence(c)
	v.StateID.CodeXDR(c)
}

// CloseResult is the result of CLOSE.
type CloseResult struct {
	StateID StateID
}

// CodeXDR implements xdr.Value.
func (v *CloseResult) CodeXDR(c *xdr.Codec) { v.StateID.CodeXDR(c) }

// TestStateIDArgs holds the arguments of TEST_STATEID.
type TestStateIDArgs struct {
	StateIDs []StateID
}

// Opcode implements Args.
func (*TestStateIDArgs) Opcode() Opcode { return OpTestStateID }

// CodeXDR implements xdr.Value.
func (v *TestStateIDArgs) CodeXDR(c *xdr.Codec) { xdr.Slice(c, &v.StateIDs, maxListLength) }

// TestStateIDResult is the result of TEST_STATEID.
type TestStateIDResult struct {
	Statuses []Status
}

// CodeXDR implements xdr.Value.
func (v *TestStateIDResult) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, &v.Statuses, maxListLength, xdr.Uint32)
}

// FreeStateIDArgs holds the arguments of FREE_STATEID.
type FreeStateIDArgs struct {
	StateID StateID
}

// Opcode implements Args.
func (*FreeStateIDArgs) Opcode() Opcode { return OpFreeStateID }

// CodeXDR implements xdr.Value.
func (v *FreeStateIDArgs) CodeXDR(c *xdr.Codec) { v.StateID.CodeXDR(c) }
