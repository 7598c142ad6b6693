package rpc

import (
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// dispatchRequest decodes the call header, then rejects the call or runs its handler.
func (c *Conn) dispatchRequest(request *Request) {
	decoder := xdr.NewDecoder(request.record[messagePrefixSize:])
	if decodeWord(decoder) != protocolVersion {
		request.sendWords(replyDenied, deniedVersionMismatch, protocolVersion, protocolVersion)
		return
	}
	program, version := decodeWord(decoder), decodeWord(decoder)
	request.Procedure = decodeWord(decoder)
	if status := decodeCredential(decoder, &request.Credential); status != 0 {
		request.Deny(status)
		return
	}
	request.Args = decoder.Remaining()

	lowestVersion, highestVersion := uint32(math.MaxUint32), uint32(0)
	for _, candidate := range c.config.Programs {
		switch {
		case candidate.Number != program:
		case candidate.Version != version:
			lowestVersion, highestVersion = min(lowestVersion, candidate.Version), max(highestVersion, candidate.Version)
		case request.Procedure == procedureNull:
			request.Reply(nil)
			return
		default:
			candidate.Handler(c.ctx, request)
			return
		}
	}
	if lowestVersion > highestVersion {
		request.Reject(ErrProgramUnavailable)
		return
	}
	request.sendWords(replyAccepted, uint32(AuthNone), 0, uint32(ErrProgramMismatch), lowestVersion, highestVersion)
}
