package nfs4client

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// serveCallback answers CB_COMPOUND. A recall can safely be executed twice, so
// the backchannel needs no reply cache.
func (s *Session) serveCallback(_ context.Context, request *rpc.Request) {
	if request.Procedure != nfs4.ProcedureCompound {
		request.Reject(rpc.ErrProcedureUnavailable)
		return
	}
	decoder, err := nfs4.DecodeCallbackRequest(request.Args)
	if err != nil || decoder.OperationCount > backChannelLimits.MaxOperations {
		request.Reject(rpc.ErrGarbageArgs)
		return
	}
	reply := nfs4.BeginReply(request.BeginReply(), decoder.Tag)
	defer request.SendReply()
	for range decoder.OperationCount {
		opcode, args, status := decoder.DecodeOperation()
		var result xdr.Value
		switch args := args.(type) {
		case *nfs4.CallbackSequenceArgs:
			result = &nfs4.CallbackSequenceResult{
				SessionID: args.SessionID, SequenceID: args.SequenceID, SlotID: args.SlotID,
				HighestSlotID: callbackSlotCount - 1, TargetHighestSlotID: callbackSlotCount - 1,
			}
		case *nfs4.CallbackInvalidateCacheArgs:
			if s.config.InvalidateCache == nil {
				status = nfs4.ErrNotSupp
			} else {
				result = new(s.config.InvalidateCache(args.Invalidations))
			}
		case *nfs4.CallbackPushVersionsArgs:
			if s.config.HandlePushes == nil {
				status = nfs4.ErrNotSupp
			} else {
				result = new(s.config.HandlePushes(args.Versions))
			}
		case *nfs4.CallbackNotifyLockArgs:
			if s.config.NotifyLock != nil {
				s.config.NotifyLock(args.FileHandle, args.Owner.Owner)
			}
		case *nfs4.CallbackLayoutRecallArgs:
			if status = nfs4.ErrNotSupp; args.RecallType == nfs4.ReturnFile {
				status = s.config.State.RecallLayout(args.FileHandle, args.StateID)
			}
		}
		if reply.AppendResult(opcode, status, result); status != nfs4.OK {
			return
		}
	}
}
