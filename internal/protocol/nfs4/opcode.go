package nfs4

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Opcode identifies an operation. Callback operations have their own numbering.
type Opcode uint32

// Operations that have an Args type, and OpIllegal.
const (
	OpAccess             Opcode = 3
	OpClose              Opcode = 4
	OpCommit             Opcode = 5
	OpCreate             Opcode = 6
	OpGetAttr            Opcode = 9
	OpGetFH              Opcode = 10
	OpLink               Opcode = 11
	OpLock               Opcode = 12
	OpLockTest           Opcode = 13
	OpUnlock             Opcode = 14
	OpLookup             Opcode = 15
	OpLookupParent       Opcode = 16
	OpNVerify            Opcode = 17
	OpOpen               Opcode = 18
	OpOpenDowngrade      Opcode = 21
	OpPutFH              Opcode = 22
	OpPutPubFH           Opcode = 23
	OpPutRootFH          Opcode = 24
	OpRead               Opcode = 25
	OpReadDir            Opcode = 26
	OpReadLink           Opcode = 27
	OpRemove             Opcode = 28
	OpRename             Opcode = 29
	OpRestoreFH          Opcode = 31
	OpSaveFH             Opcode = 32
	OpSecInfo            Opcode = 33
	OpSetAttr            Opcode = 34
	OpVerify             Opcode = 37
	OpWrite              Opcode = 38
	OpBackchannelControl Opcode = 40
	OpBindConnToSession  Opcode = 41
	OpExchangeID         Opcode = 42
	OpCreateSession      Opcode = 43
	OpDestroySession     Opcode = 44
	OpFreeStateID        Opcode = 45
	OpGetDeviceInfo      Opcode = 47
	OpLayoutCommit       Opcode = 49
	OpLayoutGet          Opcode = 50
	OpLayoutReturn       Opcode = 51
	OpSecInfoNoName      Opcode = 52
	OpSequence           Opcode = 53
	OpTestStateID        Opcode = 55
	OpDestroyClientID    Opcode = 57
	OpReclaimComplete    Opcode = 58
	OpAllocate           Opcode = 59
	OpLayoutError        Opcode = 64
	OpLayoutStats        Opcode = 65
	OpSeek               Opcode = 69
	OpClone              Opcode = 71
	OpGetXattr           Opcode = 72
	OpSetXattr           Opcode = 73
	OpListXattrs         Opcode = 74
	OpRemoveXattr        Opcode = 75
	OpIllegal            Opcode = 10044
)

// Callback operations that have an Args type.
const (
	OpCallbackLayoutRecall Opcode = 5
	OpCallbackSequence     Opcode = 11
	OpCallbackNotifyLock   Opcode = 13
)

// Bounds of the opcodes that each minor version defines.
const (
	firstOpcode                 = OpAccess
	lastOpcode41                = OpReclaimComplete
	lastOpcode42                = OpRemoveXattr
	lastCallbackOpcode41 Opcode = 14
	lastCallbackOpcode42 Opcode = 15
)

// Args is the argument type of an operation.
type Args interface {
	xdr.Value
	Opcode() Opcode
}

type operationType struct {
	name    string
	newArgs func() Args
}

func newArgs[T any, P interface {
	*T
	Args
}]() Args {
	return P(new(T))
}

var operationTypeByOpcode = [lastOpcode42 + 1]operationType{
	OpAccess:             {"ACCESS", newArgs[AccessArgs]},
	OpClose:              {"CLOSE", newArgs[CloseArgs]},
	OpCommit:             {"COMMIT", newArgs[CommitArgs]},
	OpCreate:             {"CREATE", newArgs[CreateArgs]},
	OpGetAttr:            {"GETATTR", newArgs[GetAttrArgs]},
	OpGetFH:              {"GETFH", newArgs[GetFHArgs]},
	OpLink:               {"LINK", newArgs[LinkArgs]},
	OpLock:               {"LOCK", newArgs[LockArgs]},
	OpLockTest:           {"LOCKT", newArgs[LockTestArgs]},
	OpUnlock:             {"LOCKU", newArgs[UnlockArgs]},
	OpLookup:             {"LOOKUP", newArgs[LookupArgs]},
	OpLookupParent:       {"LOOKUPP", newArgs[LookupParentArgs]},
	OpNVerify:            {"NVERIFY", newArgs[NVerifyArgs]},
	OpOpen:               {"OPEN", newArgs[OpenArgs]},
	OpOpenDowngrade:      {"OPEN_DOWNGRADE", newArgs[OpenDowngradeArgs]},
	OpPutFH:              {"PUTFH", newArgs[PutFHArgs]},
	OpPutPubFH:           {"PUTPUBFH", newArgs[PutPubFHArgs]},
	OpPutRootFH:          {"PUTROOTFH", newArgs[PutRootFHArgs]},
	OpRead:               {"READ", newArgs[ReadArgs]},
	OpReadDir:            {"READDIR", newArgs[ReadDirArgs]},
	OpReadLink:           {"READLINK", newArgs[ReadLinkArgs]},
	OpRemove:             {"REMOVE", newArgs[RemoveArgs]},
	OpRename:             {"RENAME", newArgs[RenameArgs]},
	OpRestoreFH:          {"RESTOREFH", newArgs[RestoreFHArgs]},
	OpSaveFH:             {"SAVEFH", newArgs[SaveFHArgs]},
	OpSecInfo:            {"SECINFO", newArgs[SecInfoArgs]},
	OpSetAttr:            {"SETATTR", newArgs[SetAttrArgs]},
	OpVerify:             {"VERIFY", newArgs[VerifyArgs]},
	OpWrite:              {"WRITE", newArgs[WriteArgs]},
	OpBackchannelControl: {"BACKCHANNEL_CTL", newArgs[BackchannelControlArgs]},
	OpBindConnToSession:  {"BIND_CONN_TO_SESSION", newArgs[BindConnToSessionArgs]},
	OpExchangeID:         {"EXCHANGE_ID", newArgs[ExchangeIDArgs]},
	OpCreateSession:      {"CREATE_SESSION", newArgs[CreateSessionArgs]},
	OpDestroySession:     {"DESTROY_SESSION", newArgs[DestroySessionArgs]},
	OpFreeStateID:        {"FREE_STATEID", newArgs[FreeStateIDArgs]},
	OpGetDeviceInfo:      {"GETDEVICEINFO", newArgs[GetDeviceInfoArgs]},
	OpLayoutCommit:       {"LAYOUTCOMMIT", newArgs[LayoutCommitArgs]},
	OpLayoutGet:          {"LAYOUTGET", newArgs[LayoutGetArgs]},
	OpLayoutReturn:       {"LAYOUTRETURN", newArgs[LayoutReturnArgs]},
	OpSecInfoNoName:      {"SECINFO_NO_NAME", newArgs[SecInfoNoNameArgs]},
	OpSequence:           {"SEQUENCE", newArgs[SequenceArgs]},
	OpTestStateID:        {"TEST_STATEID", newArgs[TestStateIDArgs]},
	OpDestroyClientID:    {"DESTROY_CLIENTID", newArgs[DestroyClientIDArgs]},
	OpReclaimComplete:    {"RECLAIM_COMPLETE", newArgs[ReclaimCompleteArgs]},
	OpAllocate:           {"ALLOCATE", newArgs[AllocateArgs]},
	OpLayoutError:        {"LAYOUTERROR", newArgs[LayoutErrorArgs]},
	OpLayoutStats:        {"LAYOUTSTATS", newArgs[LayoutStatsArgs]},
	OpSeek:               {"SEEK", newArgs[SeekArgs]},
	OpClone:              {"CLONE", newArgs[CloneArgs]},
	OpGetXattr:           {"GETXATTR", newArgs[GetXattrArgs]},
	OpSetXattr:           {"SETXATTR", newArgs[SetXattrArgs]},
	OpListXattrs:         {"LISTXATTRS", newArgs[ListXattrsArgs]},
	OpRemoveXattr:        {"REMOVEXATTR", newArgs[RemoveXattrArgs]},
}

var callbackTypeByOpcode = [lastCallbackOpcode42 + 1]operationType{
	OpCallbackLayoutRecall: {"CB_LAYOUTRECALL", newArgs[CallbackLayoutRecallArgs]},
	OpCallbackSequence:     {"CB_SEQUENCE", newArgs[CallbackSequenceArgs]},
	OpCallbackNotifyLock:   {"CB_NOTIFY_LOCK", newArgs[CallbackNotifyLockArgs]},
}

// String returns the name of a fore channel operation.
func (o Opcode) String() string {
	if o <= lastOpcode42 && operationTypeByOpcode[o].name != "" {
		return operationTypeByOpcode[o].name
	}
	if private, found := privateOperationTypeByOpcode[o]; found {
		return private.name
	}
	return fmt.Sprintf("operation %d", uint32(o))
}
