package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/release"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// The program number is in the user-defined range of RFC 5531.
const (
	program = 0x206d6673
	version = 1
)

const (
	procedureIdentify = iota + 1
	procedureAdmit
	procedureProbe
	procedureFence
	procedureCopy
	procedureList
	procedureBeginCopy
	procedureEndCopy
	procedureFindDifferences
	procedureReadDifferences
	procedureMergeLegacyRecord
	procedureQueryFlush
	procedureReadClock
	procedureGetVersion
	procedureAssignWitnesses // Only the previous release serves this one and the next.
	_
	procedureTakeUsage
	procedureDescribeDisk
	procedureListDamaged
	procedureEndRun
	procedureSavePosition
	procedureConfirmSequence
	procedureAwaitUnrecordedSequence
	procedureReportOutage
	procedureMergeWitnessRecord
	procedureEstimateRelease
	procedureSampleBlocks
	procedureFindMissingBlocks
	procedureProbeWitness
	procedureSavePolicyChunk
	procedureReadPolicyChunk
)

const (
	handshakeTimeout = 10 * time.Second
	// maxRequestSize holds MaxFenceCount fences that each have an object.Undo, or witness.MaxTailBytes.
	maxRequestSize = 1 << 20
)

// Service is the DS side of the Client methods with the same names. Calls are
// concurrent, and their context ends with the connection. An error that wraps a
// Code keeps it on the way to the caller.
type Service interface {
	WitnessService
	ReadClock() time.Time
	Admit(context.Context, AdmitRequest) error
	Probe(context.Context, ProbeRequest) (ProbeReply, error)
	Fence(context.Context, FenceRequest) (FenceReply, error)
	Copy(context.Context, CopyRequest) (object.CopyResult, error)
	List(context.Context, ListRequest) (ListReply, error)
	ListDamaged(context.Context, ListRequest) (ListReply, error)
	EndRun(Header) error
	SavePosition(context.Context, PositionRequest) error
	QueryFlush(context.Context, FlushQuery) (object.FlushState, error)
	ConfirmSequence(RunSequence) error
	AwaitUnrecordedSequence(context.Context, RunSequence) (RunSequence, error)
	ReportOutage(OutageNotice) error
	TakeUsage(context.Context, Header) (usage.Report, error)
	DescribeDisk(context.Context, Header) (Disk, error)
	EstimateRelease(context.Context, ReleaseRequest) (object.ReleaseEstimate, error)
	SampleBlocks(context.Context, SampleRequest) (BlockSamples, error)
	FindMissingBlocks(context.Context, MissingBlocksRequest) (BlockSamples, error)
	SavePolicyChunk(PolicyChunk) error
	ReadPolicyChunk(context.Context, PolicyChunk) (PolicyChunk, error)

	BeginCopy(context.Context, CopyNotice) (object.Status, error)
	EndCopy(context.Context, CopyNotice) (object.Status, error)
	FindDifferences(context.Context, CompareRequest) (CompareReply, error)
	ReadDifferences(context.Context, CompareRequest, AllocateFunc) (CompareReply, error)
}

// AllocateFunc waits for the buffer of a reply's data, at most once for each call.
// It returns nil if the connection ends first.
type AllocateFunc func(length int) []byte

// ServeConnection authenticates the peer and serves its calls until the
// connection or ctx ends. It closes transport, and returns once no call runs.
// The result is nil unless the handshake failed; markAuthenticated follows its success.
// replyMemory, if not nil, limits the data of replies together with other connections.
func ServeConnection(
	ctx context.Context, transport net.Conn, tlsConfig *tls.Config, service Service, replyMemory *rpc.MemoryPool, markAuthenticated func(),
) error {
	return serveCalls(ctx, transport, tlsConfig, func(ctx context.Context, call *rpc.Request) { dispatchCall(ctx, service, call) }, replyMemory, markAuthenticated)
}

func serveCalls(
	ctx context.Context, transport net.Conn, tlsConfig *tls.Config, handler func(context.Context, *rpc.Request), replyMemory *rpc.MemoryPool, markAuthenticated func(),
) error {
	defer transport.Close()
	stream := tls.Server(transport, tlsConfig)
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := stream.HandshakeContext(handshakeContext); err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", transport.RemoteAddr(), err)
	}
	markAuthenticated()
	_ = rpc.NewConn(abortingConn{stream}, rpc.Config{
		Programs:       []rpc.Program{{Number: program, Version: version, Handler: handler}},
		MaxMessageSize: maxRequestSize,
		MemoryPool:     replyMemory,
	}).Serve(ctx) // the peer learns why its calls failed, and every connection ends with an error
	return nil
}

func dispatchCall(ctx context.Context, service Service, call *rpc.Request) {
	switch call.Procedure {
	case procedureReadClock:
		call.Reply(newEnvelope(new(clockTime(service.ReadClock().UnixNano())), nil))
	case procedureGetVersion:
		call.Reply(newEnvelope(new(versionReply(release.GetVersion())), nil))
	case procedureAdmit:
		var request AdmitRequest
		if call.Decode(&request) {
			call.Reply(newEnvelope(nil, service.Admit(ctx, request)))
		}
	case procedureProbe:
		serveCall(ctx, call, service.Probe)
	case procedureFence:
		serveCall(ctx, call, service.Fence)
	case procedureCopy:
		serveCall(ctx, call, func(ctx context.Context, request CopyRequest) (copyReply, error) {
			result, err := service.Copy(ctx, request)
			return copyReply(result), err
		})
	case procedureList:
		serveCall(ctx, call, service.List)
	case procedureListDamaged:
		serveCall(ctx, call, service.ListDamaged)
	case procedureEndRun:
		var header Header
		if call.Decode(&header) {
			call.Reply(newEnvelope(nil, service.EndRun(header)))
		}
	case procedureSavePosition:
		var request PositionRequest
		if call.Decode(&request) {
			call.Reply(newEnvelope(nil, service.SavePosition(ctx, request)))
		}
	case procedureConfirmSequence:
		var recorded RunSequence
		if call.Decode(&recorded) {
			call.Reply(newEnvelope(nil, service.ConfirmSequence(recorded)))
		}
	case procedureAwaitUnrecordedSequence:
		serveCall(ctx, call, service.AwaitUnrecordedSequence)
	case procedureReportOutage:
		var notice OutageNotice
		if call.Decode(&notice) {
			call.Reply(newEnvelope(nil, service.ReportOutage(notice)))
		}
	case procedureTakeUsage:
		serveCall(ctx, call, service.TakeUsage)
	case procedureDescribeDisk:
		serveCall(ctx, call, service.DescribeDisk)
	case procedureEstimateRelease:
		serveCall(ctx, call, func(ctx context.Context, request ReleaseRequest) (releaseReply, error) {
			estimate, err := service.EstimateRelease(ctx, request)
			return releaseReply(estimate), err
		})
	case procedureSampleBlocks:
		serveCall(ctx, call, service.SampleBlocks)
	case procedureFindMissingBlocks:
		serveCall(ctx, call, service.FindMissingBlocks)
	case procedureSavePolicyChunk:
		var chunk PolicyChunk
		if call.Decode(&chunk) {
			call.Reply(newEnvelope(nil, service.SavePolicyChunk(chunk)))
		}
	case procedureReadPolicyChunk:
		serveCall(ctx, call, service.ReadPolicyChunk)
	case procedureQueryFlush:
		serveCall(ctx, call, func(ctx context.Context, query FlushQuery) (flushReply, error) {
			state, err := service.QueryFlush(ctx, query)
			return flushReply(state), err
		})
	case procedureBeginCopy:
		serveNotice(ctx, call, service.BeginCopy)
	case procedureEndCopy:
		serveNotice(ctx, call, service.EndCopy)
	case procedureFindDifferences:
		serveCall(ctx, call, service.FindDifferences)
	case procedureReadDifferences:
		serveCall(ctx, call, func(ctx context.Context, request CompareRequest) (CompareReply, error) {
			return service.ReadDifferences(ctx, request, call.AllocatePayload)
		})
	default:
		dispatchWitnessCall(ctx, service, call)
	}
}

func serveCall[Request, Reply any, RequestPointer xdr.Pointer[Request], ReplyPointer xdr.Pointer[Reply]](
	ctx context.Context, call *rpc.Request, method func(context.Context, Request) (Reply, error),
) {
	var request Request
	if call.Decode(RequestPointer(&request)) {
		reply, err := method(ctx, request)
		call.Reply(newEnvelope(ReplyPointer(&reply), err))
	}
}

func serveNotice(ctx context.Context, call *rpc.Request, method func(context.Context, CopyNotice) (object.Status, error)) {
	serveCall(ctx, call, func(ctx context.Context, notice CopyNotice) (statusReply, error) {
		status, err := method(ctx, notice)
		return statusReply(status), err
	})
}
