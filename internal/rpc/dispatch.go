package rpc

import (
	"math"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/xdr"
)

// workerIdleTimeout is how long a goroutine waits for another request. Reusing
// goroutines avoids growing a new stack for every call.
const workerIdleTimeout = time.Second

// idleWorkers is unbuffered, so a send succeeds only if a worker is waiting.
var idleWorkers = make(chan *Request)

func startWorker(request *Request) {
	select {
	case idleWorkers <- request:
	default:
		go runWorker(request)
	}
}

func runWorker(request *Request) {
	timer := time.NewTimer(workerIdleTimeout)
	for {
		conn := request.conn
		conn.dispatchRequest(request)
		conn.handlers.Done()
		timer.Reset(workerIdleTimeout)
		select {
		case request = <-idleWorkers:
		case <-timer.C:
			return
		}
	}
}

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
