package rpc

import (
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// dispatchFromReader passes an admitted request to its handler, without blocking.
func (c *Conn) dispatchFromReader(request *Request) {
	// The calls that follow in the input are not counted yet, and their replies can share a write.
	request.inFlightCount += len(c.reader.unread) / len(request.record)
	program := c.selectProgram(request)
	if program == nil {
		return
	}
	if program.InlineHandler != nil && len(request.record) <= largeMessageSize {
		request.isReusable = true
		if program.InlineHandler(c.ctx, request) {
			return
		}
		request.isReusable = false
	}
	c.handlers.Go(func() {
		goroutine.GrowStack()
		program.Handler(c.ctx, request)
	})
}

// selectProgram decodes the call header. It returns nil if it has answered the call.
func (c *Conn) selectProgram(request *Request) *Program {
	decoder := xdr.NewDecoder(request.record[messagePrefixSize:])
	if decodeWord(decoder) != protocolVersion {
		request.sendWords(replyDenied, deniedVersionMismatch, protocolVersion, protocolVersion)
		return nil
	}
	program, version := decodeWord(decoder), decodeWord(decoder)
	request.Procedure = decodeWord(decoder)
	if status := decodeCredential(decoder, &request.Credential); status != 0 {
		request.Deny(status)
		return nil
	}
	request.Args = decoder.Remaining()

	lowestVersion, highestVersion := uint32(math.MaxUint32), uint32(0)
	for index, candidate := range c.config.Programs {
		switch {
		case candidate.Number != program:
		case candidate.Version != version:
			lowestVersion, highestVersion = min(lowestVersion, candidate.Version), max(highestVersion, candidate.Version)
		case request.Procedure == procedureNull:
			request.Reply(nil)
			return nil
		default:
			return &c.config.Programs[index]
		}
	}
	if lowestVersion > highestVersion {
		request.Reject(ErrProgramUnavailable)
		return nil
	}
	request.sendWords(replyAccepted, uint32(AuthNone), 0, uint32(ErrProgramMismatch), lowestVersion, highestVersion)
	return nil
}
