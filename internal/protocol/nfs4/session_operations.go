package nfs4

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Flags of CREATE_SESSION.
const (
	SessionPersist = 1 << iota
	SessionBackchannel
	SessionRDMA
)

// Bits of SequenceResult.StatusFlags.
const (
	SequenceCallbackPathDown        = 0x1
	SequenceExpiredAllStateRevoked  = 0x8
	SequenceExpiredSomeStateRevoked = 0x10
	SequenceAdminStateRevoked       = 0x20
	SequenceRecallableStateRevoked  = 0x40
	SequenceRestartReclaimNeeded    = 0x100
	SequenceCallbackPathDownSession = 0x200
	SequenceBackchannelFault        = 0x400
)

// ChannelDirection selects the channels of a session that a connection carries.
type ChannelDirection uint32

// Values of ChannelDirection. In arguments, ChannelBoth means "fore or both".
const (
	ChannelFore       ChannelDirection = 1
	ChannelBack       ChannelDirection = 2
	ChannelBoth       ChannelDirection = 3
	ChannelBackOrBoth ChannelDirection = 7
)

// ChannelAttributes holds the limits of one channel of a session.
type ChannelAttributes struct {
	HeaderPadSize         uint32
	MaxRequestSize        uint32
	MaxResponseSize       uint32
	MaxResponseSizeCached uint32
	MaxOperations         uint32
	MaxRequests           uint32
	RDMAReadDepth         *uint32
}

// CodeXDR implements xdr.Value.
func (v *ChannelAttributes) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.HeaderPadSize)
	xdr.Uint32(c, &v.MaxRequestSize)
	xdr.Uint32(c, &v.MaxResponseSize)
	xdr.Uint32(c, &v.MaxResponseSizeCached)
	xdr.Uint32(c, &v.MaxOperations)
	xdr.Uint32(c, &v.MaxRequests)
	xdr.OptionalFunc(c, &v.RDMAReadDepth, xdr.Uint32)
}

// codeCallbackCredential codes a callback_sec_parms4. Decoding discards the
// handles of RPCSEC_GSS.
func codeCallbackCredential(c *xdr.Codec, credential *rpc.Credential) {
	switch xdr.Uint32(c, &credential.Flavor); credential.Flavor {
	case rpc.AuthNone:
	case rpc.AuthSys:
		credential.CodeAuthSys(c)
	case rpc.AuthGSS:
		var service uint32
		var serverHandle, clientHandle []byte
		xdr.Uint32(c, &service)
		xdr.Opaque(c, &serverHandle, MaxOpaqueLength)
		xdr.Opaque(c, &clientHandle, MaxOpaqueLength)
	default:
		c.FailInvalid("callback security flavor", uint32(credential.Flavor))
	}
}

// CreateSessionArgs holds the arguments of CREATE_SESSION.
type CreateSessionArgs struct {
	ClientID            ClientID
	SequenceID          uint32
	Flags               uint32
	ForeChannel         ChannelAttributes
	BackChannel         ChannelAttributes
	CallbackProgram     uint32
	CallbackCredentials []rpc.Credential
}

// Opcode implements Args.
func (*CreateSessionArgs) Opcode() Opcode { return OpCreateSession }

// CodeXDR implements xdr.Value.
func (v *CreateSessionArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.ClientID)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.Flags)
	v.ForeChannel.CodeXDR(c)
	v.BackChannel.CodeXDR(c)
	xdr.Uint32(c, &v.CallbackProgram)
	xdr.SliceFunc(c, &v.CallbackCredentials, maxListLength, codeCallbackCredential)
}

// CreateSessionResult is the result of CREATE_SESSION.
type CreateSessionResult struct {
	SessionID   SessionID
	SequenceID  uint32
	Flags       uint32
	ForeChannel ChannelAttributes
	BackChannel ChannelAttributes
}

// CodeXDR implements xdr.Value.
func (v *CreateSessionResult) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.Flags)
	v.ForeChannel.CodeXDR(c)
	v.BackChannel.CodeXDR(c)
}

// DestroySessionArgs holds the arguments of DESTROY_SESSION.
type DestroySessionArgs struct {
	SessionID SessionID
}

// Opcode implements Args.
func (*DestroySessionArgs) Opcode() Opcode { return OpDestroySession }

// CodeXDR implements xdr.Value.
func (v *DestroySessionArgs) CodeXDR(c *xdr.Codec) { v.SessionID.CodeXDR(c) }

// BindConnToSessionArgs holds the arguments of BIND_CONN_TO_SESSION.
type BindConnToSessionArgs struct {
	SessionID SessionID
	Direction ChannelDirection
	UseRDMA   bool
}

// Opcode implements Args.
func (*BindConnToSessionArgs) Opcode() Opcode { return OpBindConnToSession }

// CodeXDR implements xdr.Value.
func (v *BindConnToSessionArgs) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.Direction)
	xdr.Bool(c, &v.UseRDMA)
}

// BindConnToSessionResult is the result of BIND_CONN_TO_SESSION.
type BindConnToSessionResult struct {
	SessionID SessionID
	Direction ChannelDirection
	UseRDMA   bool
}

// CodeXDR implements xdr.Value.
func (v *BindConnToSessionResult) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.Direction)
	xdr.Bool(c, &v.UseRDMA)
}

// BackchannelControlArgs holds the arguments of BACKCHANNEL_CTL.
type BackchannelControlArgs struct {
	CallbackProgram     uint32
	CallbackCredentials []rpc.Credential
}

// Opcode implements Args.
func (*BackchannelControlArgs) Opcode() Opcode { return OpBackchannelControl }

// CodeXDR implements xdr.Value.
func (v *BackchannelControlArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.CallbackProgram)
	xdr.SliceFunc(c, &v.CallbackCredentials, maxListLength, codeCallbackCredential)
}

// SequenceArgs holds the arguments of SEQUENCE.
type SequenceArgs struct {
	SessionID     SessionID
	SequenceID    uint32
	SlotID        uint32
	HighestSlotID uint32
	CacheThis     bool
}

// Opcode implements Args.
func (*SequenceArgs) Opcode() Opcode { return OpSequence }

// CodeXDR implements xdr.Value.
func (v *SequenceArgs) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.SlotID)
	xdr.Uint32(c, &v.HighestSlotID)
	xdr.Bool(c, &v.CacheThis)
}

// SequenceResult is the result of SEQUENCE.
type SequenceResult struct {
	SessionID           SessionID
	SequenceID          uint32
	SlotID              uint32
	HighestSlotID       uint32
	TargetHighestSlotID uint32
	StatusFlags         uint32
}

// CodeXDR implements xdr.Value.
func (v *SequenceResult) CodeXDR(c *xdr.Codec) {
	v.SessionID.CodeXDR(c)
	xdr.Uint32(c, &v.SequenceID)
	xdr.Uint32(c, &v.SlotID)
	xdr.Uint32(c, &v.HighestSlotID)
	xdr.Uint32(c, &v.TargetHighestSlotID)
	xdr.Uint32(c, &v.StatusFlags)
}
