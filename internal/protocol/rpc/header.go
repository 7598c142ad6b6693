package rpc

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Constants of RFC 5531 sections 9 and 11.
const (
	protocolVersion = 2
	procedureNull   = 0

	messageTypeCall  = 0
	messageTypeReply = 1

	replyAccepted = 0
	replyDenied   = 1

	deniedVersionMismatch = 0
	deniedAuthError       = 1

	recordMarkSize   = 4
	lastFragmentFlag = 1 << 31

	// messagePrefixSize covers the XID and the message type.
	messagePrefixSize = 8
)

// AcceptStatus is the outcome of an authenticated call. Call returns an error
// that wraps it unless the procedure was executed.
type AcceptStatus uint32

// Values of AcceptStatus.
const (
	acceptSuccess AcceptStatus = iota
	ErrProgramUnavailable
	ErrProgramMismatch
	ErrProcedureUnavailable
	ErrGarbageArgs
	ErrSystem
)

// Error returns the name of the status in the RFC.
func (s AcceptStatus) Error() string {
	names := [...]string{"SUCCESS", "PROG_UNAVAIL", "PROG_MISMATCH", "PROC_UNAVAIL", "GARBAGE_ARGS", "SYSTEM_ERR"}
	if int(s) < len(names) {
		return "rpc: " + names[s]
	}
	return fmt.Sprintf("rpc: accept status %d", uint32(s))
}

// AuthStatus is the reason why a server refused a credential.
type AuthStatus uint32

// Values of AuthStatus.
const (
	ErrBadCredential AuthStatus = 1
	ErrBadVerifier   AuthStatus = 3
	ErrAuthTooWeak   AuthStatus = 5
)

// Error implements error.
func (s AuthStatus) Error() string {
	return fmt.Sprintf("rpc: authentication refused with status %d", uint32(s))
}

// ErrProtocolMismatch means that the peer does not support RPC version 2.
var ErrProtocolMismatch = fmt.Errorf("rpc: peer does not support protocol version %d", protocolVersion)

func encodeWords(c *xdr.Codec, words ...uint32) {
	for _, word := range words {
		xdr.Uint32(c, &word)
	}
}

func decodeWord(c *xdr.Codec) (word uint32) {
	xdr.Uint32(c, &word)
	return word
}

// decodeAuth decodes an opaque_auth.
func decodeAuth(c *xdr.Codec) (flavor AuthFlavor, body []byte) {
	xdr.Uint32(c, &flavor)
	maxBodyLength, _ := flavor.getLimits()
	xdr.Opaque(c, &body, maxBodyLength)
	return flavor, body
}

// encodeCallHeader encodes everything between the XID and the arguments.
func encodeCallHeader(c *xdr.Codec, call *Call) {
	flavor := call.Credential.Flavor
	switch {
	case flavor != AuthSys:
	case call.Credential.Flags != 0:
		flavor = authSysFlagged
	case call.Credential.Capabilities != nil:
		flavor = authSysCapable
	case len(call.Credential.Groups) > MaxGroupCount:
		flavor = authSysLong
	}
	maxBodyLength, maxGroupCount := flavor.getLimits()
	encodeWords(c, messageTypeCall, protocolVersion, call.Program, call.Version, call.Procedure, uint32(flavor))
	xdr.Nested(c, maxBodyLength, func(c *xdr.Codec) {
		if call.Credential.Flavor != AuthSys {
			return
		}
		if flavor == authSysFlagged {
			xdr.Uint32(c, &call.Credential.Flags)
		}
		call.Credential.codeParameters(c, maxGroupCount)
		if call.Credential.Capabilities != nil {
			call.Credential.Capabilities.CodeXDR(c)
		}
	})
	encodeWords(c, uint32(AuthNone), 0)
}

// decodeCredential decodes the credential and the verifier of a call. The
// status is 0 if they are acceptable.
func decodeCredential(c *xdr.Codec, credential *Credential) AuthStatus {
	flavor, body := decodeAuth(c)
	_, maxGroupCount := flavor.getLimits()
	hasCapabilities := flavor == authSysCapable
	hasFlags := flavor == authSysFlagged
	if flavor == authSysLong || hasCapabilities || hasFlags {
		flavor = AuthSys
	}
	credential.Flavor = flavor
	credential.Capabilities, credential.Flags = nil, 0
	if c.Err() != nil || (flavor != AuthNone && flavor != AuthSys) {
		return ErrBadCredential
	}
	if flavor == AuthSys {
		bodyDecoder := xdr.NewDecoder(body)
		if hasFlags {
			xdr.Uint32(bodyDecoder, &credential.Flags)
		}
		if credential.codeParameters(bodyDecoder, maxGroupCount); bodyDecoder.Err() != nil || credential.Flags&^allCallerFlags != 0 {
			return ErrBadCredential
		}
		if hasCapabilities || hasFlags && len(bodyDecoder.Remaining()) > 0 {
			// Decoding a slice of structures would move bodyDecoder to the heap in every call.
			credential.Capabilities = new(capability.Set)
			if xdr.Unmarshal(bodyDecoder.Remaining(), credential.Capabilities) != nil {
				return ErrBadCredential
			}
		}
	}
	if verifierFlavor, _ := decodeAuth(c); c.Err() != nil || verifierFlavor != AuthNone {
		return ErrBadVerifier
	}
	return 0
}

// decodeReplyHeader decodes everything between the message type and the result,
// and returns nil if the procedure was executed.
func decodeReplyHeader(c *xdr.Codec) error {
	var err error
	switch replyStatus := decodeWord(c); replyStatus {
	case replyAccepted:
		decodeAuth(c)
		if status := AcceptStatus(decodeWord(c)); status == ErrProgramMismatch {
			err = fmt.Errorf("%w: supported versions are %d to %d", status, decodeWord(c), decodeWord(c))
		} else if status != acceptSuccess {
			err = status
		}
	case replyDenied:
		err = ErrProtocolMismatch
		if decodeWord(c) == deniedAuthError {
			err = AuthStatus(decodeWord(c))
		}
	default:
		c.FailInvalid("reply status", replyStatus)
	}
	if c.Err() != nil {
		return fmt.Errorf("%w: reply header: %w", ErrMalformed, c.Err())
	}
	return err
}
