package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// Flags of EXCHANGE_ID.
const (
	ExchangeSupportsMovedReferral   = 0x1
	ExchangeSupportsMovedMigration  = 0x2
	ExchangeSupportsFenceOperations = 0x4
	ExchangeBindPrincipalStateID    = 0x100
	ExchangeUseNonPNFS              = 0x10000
	ExchangeUsePNFSMDS              = 0x20000
	ExchangeUsePNFSDS               = 0x40000
	ExchangeUpdateConfirmed         = 0x40000000
	ExchangeConfirmed               = 0x80000000
)

// Values of StateProtection in EXCHANGE_ID.
const (
	StateProtectionNone              = 0
	StateProtectionMachineCredential = 1
	StateProtectionSSV               = 2
)

// ImplementationID describes the software of a client or a server.
type ImplementationID struct {
	Domain string
	Name   string
	Date   Time
}

// CodeXDR implements xdr.Value.
func (v *ImplementationID) CodeXDR(c *xdr.Codec) {
	xdr.String(c, &v.Domain, MaxOpaqueLength)
	xdr.String(c, &v.Name, MaxOpaqueLength)
	v.Date.CodeXDR(c)
}

// ExchangeIDArgs holds the arguments of EXCHANGE_ID. Decoding discards the
// parameters of the state protection.
type ExchangeIDArgs struct {
	Verifier        Verifier
	OwnerID         string
	Flags           uint32
	StateProtection uint32
	Implementation  *ImplementationID
}

// Opcode implements Args.
func (*ExchangeIDArgs) Opcode() Opcode { return OpExchangeID }

// CodeXDR implements xdr.Value.
func (v *ExchangeIDArgs) CodeXDR(c *xdr.Codec) {
	v.Verifier.CodeXDR(c)
	xdr.String(c, &v.OwnerID, MaxOpaqueLength)
	xdr.Uint32(c, &v.Flags)
	xdr.Uint32(c, &v.StateProtection)
	codeUnusedProtectionParameters(c, v.StateProtection)
	xdr.Optional(c, &v.Implementation)
}

func codeUnusedProtectionParameters(c *xdr.Codec, protection uint32) {
	if protection == StateProtectionNone {
		return
	}
	var mustEnforce, mustAllow Bitmap
	mustEnforce.CodeXDR(c)
	mustAllow.CodeXDR(c)
	switch protection {
	case StateProtectionMachineCredential:
	case StateProtectionSSV:
		var hashAlgorithms, encryptionAlgorithms []string
		var window, handleCount uint32
		xdr.SliceFunc(c, &hashAlgorithms, maxListLength, codeOpaqueString)
		xdr.SliceFunc(c, &encryptionAlgorithms, maxListLength, codeOpaqueString)
		xdr.Uint32(c, &window)
		xdr.Uint32(c, &handleCount)
	default:
		c.FailInvalid("state protection", protection)
	}
}

// ExchangeIDResult is the result of EXCHANGE_ID. Its state protection is always
// StateProtectionNone.
type ExchangeIDResult struct {
	ClientID       ClientID
	SequenceID     uint32
	Flags          uint32
	ServerMinorID  uint64
	ServerMajorID  string
	ServerScope    string
	Implementation *ImplementationID
}

// CodeXDR implements xdr.Value.
func (v *ExchangeIDResult) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.ClientID)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.Flags)
	var protection uint32
	if xdr.Uint32(c, &protection); protection != StateProtectionNone {
		c.FailInvalid("state protection", protection)
	}
	xdr.Uint64(c, &v.ServerMinorID)
	codeOpaqueString(c, &v.ServerMajorID)
	codeOpaqueString(c, &v.ServerScope)
	xdr.Optional(c, &v.Implementation)
}

// DestroyClientIDArgs holds the arguments of DESTROY_CLIENTID.
type DestroyClientIDArgs struct {
	ClientID ClientID
}

// Opcode implements Args.
func (*DestroyClientIDArgs) Opcode() Opcode { return OpDestroyClientID }

// CodeXDR implements xdr.Value.
func (v *DestroyClientIDArgs) CodeXDR(c *xdr.Codec) { xdr.Uint64(c, &v.ClientID) }

// ReclaimCompleteArgs holds the arguments of RECLAIM_COMPLETE.
type ReclaimCompleteArgs struct {
	OneFileSystem bool
}

// Opcode implements Args.
func (*ReclaimCompleteArgs) Opcode() Opcode { return OpReclaimComplete }

// CodeXDR implements xdr.Value.
func (v *ReclaimCompleteArgs) CodeXDR(c *xdr.Codec) { xdr.Bool(c, &v.OneFileSystem) }
