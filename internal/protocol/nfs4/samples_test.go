package nfs4

import (
	"bytes"
	"io"
	"slices"
	"testing"

	reference "github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr/xdrtest"
)

// sample is one operation with the fields of its messages in the order of RFC
// 7863, 8276 and 8435. Neighboring fields differ, so that a swap is detected.
type sample struct {
	args         Args
	argsFields   []any // starting with the opcode
	result       xdr.Value
	resultFields []any // after the status
}

// fixed is fixed-length opaque data.
type fixed []byte

func (f fixed) WriteTo(output io.Writer) (int64, error) { return bytes.NewReader(f).WriteTo(output) }

func list(items ...any) []any { return items }

type u64 = uint64

var (
	testStateID    = StateID{Sequence: 41, Other: [12]byte{42}}
	testVerifier   = Verifier{43}
	testSessionID  = SessionID{44}
	testDeviceID   = DeviceID{45}
	testHandle     = FileHandle("handle")
	testOwner      = StateOwner{ClientID: 46, Owner: "owner"}
	testChange     = ChangeInfo{Atomic: true, Before: 47, After: 48}
	testAttributes = Attributes{Mask: NewBitmap(AttrSize, AttrMode), Size: 49, Mode: 50}
	testTime       = Time{Seconds: -51, Nanoseconds: 52}

	stateID    = &reference.Stateid4{Seqid: 41, Other: [12]byte{42}}
	verifier   = fixed(testVerifier[:])
	sessionID  = fixed(testSessionID[:])
	deviceID   = fixed(testDeviceID[:])
	owner      = &reference.StateOwner4{Clientid: 46, Owner: []byte("owner")}
	change     = &reference.ChangeInfo4{Atomic: true, Before: 47, After: 48}
	attributes = &reference.Fattr4{Attrmask: []uint32{1 << 4, 1 << 1}, AttrVals: []byte{7: 49, 11: 50}}
	timestamp  = &reference.Nfstime4{Seconds: -51, Nseconds: 52}
)

func getSamples(t testing.TB) []sample {
	return slices.Concat(getNamespaceSamples(), getOpenSamples(), getSessionSamples(), getLayoutSamples(t))
}

func getNamespaceSamples() []sample {
	return []sample{
		{&AccessArgs{Access: 1}, list(3, 1), &AccessResult{Supported: 2, Access: 3}, list(2, 3)},
		{&CreateArgs{Type: TypeSymlink, LinkTarget: "t", Name: "n", Attributes: testAttributes}, list(6, 5, "t", "n", attributes),
			&CreateResult{ChangeInfo: testChange, AttributesSet: Bitmap{7}}, list(change, 1, 7)},
		{&CreateArgs{Type: TypeBlockDevice, Device: DeviceNumber{Major: 8, Minor: 9}, Name: "n"}, list(6, 3, 8, 9, "n", 0, 0),
			&CreateResult{ChangeInfo: testChange}, list(change, 0)},
		{&GetAttrArgs{Mask: Bitmap{0, 7}}, list(9, 2, 0, 7), &GetAttrResult{Attributes: testAttributes}, list(attributes)},
		{&GetFHArgs{}, list(10), &GetFHResult{FileHandle: testHandle}, list("handle")},
		{&LinkArgs{Name: "n"}, list(11, "n"), &LinkResult{ChangeInfo: testChange}, list(change)},
		{&LookupArgs{Name: "n"}, list(15, "n"), nil, nil},
		{&LookupParentArgs{}, list(16), nil, nil},
		{&NVerifyArgs{Attributes: testAttributes}, list(17, attributes), nil, nil},
		{&PutFHArgs{FileHandle: testHandle}, list(22, "handle"), nil, nil},
		{&PutPubFHArgs{}, list(23), nil, nil},
		{&PutRootFHArgs{}, list(24), nil, nil},
		{&ReadDirArgs{Cookie: 1, CookieVerifier: testVerifier, DirectoryCount: 2, MaxCount: 3, Mask: Bitmap{4}},
			list(26, u64(1), verifier, 2, 3, 1, 4),
			&ReadDirResult{CookieVerifier: testVerifier, EOF: true,
				Entries: []DirectoryEntry{{Cookie: 5, Name: "a", Attributes: testAttributes}, {Cookie: 6, Name: "b"}}},
			list(verifier, 1, u64(5), "a", attributes, 1, u64(6), "b", 0, 0, 0, 1)},
		{&ReadLinkArgs{}, list(27), &ReadLinkResult{Target: "t"}, list("t")},
		{&RemoveArgs{Name: "n"}, list(28, "n"), &RemoveResult{ChangeInfo: testChange}, list(change)},
		{&RenameArgs{OldName: "o", NewName: "n"}, list(29, "o", "n"), &RenameResult{Source: testChange}, list(change, 0, u64(0), u64(0))},
		{&RestoreFHArgs{}, list(31), nil, nil},
		{&SaveFHArgs{}, list(32), nil, nil},
		{&SecInfoArgs{Name: "n"}, list(33, "n"), &SecInfoResult{Flavors: []rpc.AuthFlavor{rpc.AuthSys}}, list(1, 1)},
		{&SecInfoNoNameArgs{Parent: true}, list(52, 1), &SecInfoResult{}, list(0)},
		{&SetAttrArgs{StateID: testStateID, Attributes: testAttributes}, list(34, stateID, attributes),
			&SetAttrResult{AttributesSet: Bitmap{7}}, list(1, 7)},
		{&VerifyArgs{Attributes: testAttributes}, list(37, attributes), nil, nil},
		{&GetXattrArgs{Name: "n"}, list(72, "n"), &GetXattrResult{Value: []byte("v")}, list("v")},
		{&SetXattrArgs{Mode: SetXattrReplace, Name: "n", Value: []byte("v")}, list(73, 2, "n", "v"),
			&SetXattrResult{ChangeInfo: testChange}, list(change)},
		{&ListXattrsArgs{Cookie: 1, MaxCount: 2}, list(74, u64(1), 2),
			&ListXattrsResult{Cookie: 3, Names: []string{"a", "b"}, EOF: true}, list(u64(3), 2, "a", "b", 1)},
		{&RemoveXattrArgs{Name: "n"}, list(75, "n"), &RemoveXattrResult{ChangeInfo: testChange}, list(change)},
	}
}

func getOpenSamples() []sample {
	opened := &OpenResult{StateID: testStateID, ChangeInfo: testChange, Flags: OpenResultPOSIXLocks, AttributesSet: Bitmap{7}}
	openedFields := list(stateID, change, 4, 1, 7, 0)
	return []sample{
		{&OpenArgs{ShareAccess: ShareAccessBoth, ShareDeny: ShareDenyWrite, Owner: testOwner, Create: true,
			CreateMode: CreateExclusive41, Verifier: testVerifier, Attributes: testAttributes, Name: "n"},
			list(18, 0, 3, 2, owner, 1, 3, verifier, attributes, 0, "n"), opened, openedFields},
		{&OpenArgs{Owner: testOwner, Create: true, CreateMode: CreateGuarded, Attributes: testAttributes, Claim: ClaimFH},
			list(18, 0, 0, 0, owner, 1, 1, attributes, 4), opened, openedFields},
		{&OpenArgs{Owner: testOwner, Create: true, CreateMode: CreateExclusive, Verifier: testVerifier,
			Claim: ClaimDelegateCurrent, DelegationStateID: testStateID, Name: "n"},
			list(18, 0, 0, 0, owner, 1, 2, verifier, 2, stateID, "n"), opened, openedFields},
		{&OpenArgs{Owner: testOwner, Claim: ClaimPrevious}, list(18, 0, 0, 0, owner, 0, 1, 0),
			&OpenResult{StateID: testStateID, ChangeInfo: testChange, DelegationType: DelegationNoneExtended, NoDelegationReason: NoDelegationResource},
			list(stateID, change, 0, 0, 3, 2, 0)},
		{&OpenDowngradeArgs{StateID: testStateID, ShareAccess: ShareAccessRead, ShareDeny: ShareDenyBoth}, list(21, stateID, 0, 1, 3),
			&OpenDowngradeResult{StateID: testStateID}, list(stateID)},
		{&CloseArgs{StateID: testStateID}, list(4, 0, stateID), &CloseResult{StateID: testStateID}, list(stateID)},
		{&TestStateIDArgs{StateIDs: []StateID{testStateID}}, list(55, 1, stateID),
			&TestStateIDResult{Statuses: []Status{ErrBadStateID}}, list(1, 10025)},
		{&FreeStateIDArgs{StateID: testStateID}, list(45, stateID), nil, nil},
		{&LockArgs{Type: LockWrite, Offset: 3, Length: 4, IsNewOwner: true, StateID: testStateID, Owner: testOwner},
			list(12, 2, 0, u64(3), u64(4), 1, 0, stateID, 0, owner), &LockResult{StateID: testStateID}, list(stateID)},
		{&LockArgs{Type: LockWriteBlocking, Reclaim: true, StateID: testStateID},
			list(12, 4, 1, u64(0), u64(0), 0, stateID, 0), &LockResult{StateID: testStateID}, list(stateID)},
		{&LockTestArgs{Type: LockRead, Offset: 3, Length: 4, Owner: testOwner}, list(13, 1, u64(3), u64(4), owner), &LockTestResult{}, nil},
		{&UnlockArgs{Type: LockRead, StateID: testStateID, Offset: 3, Length: 4}, list(14, 1, 0, stateID, u64(3), u64(4)),
			&UnlockResult{StateID: testStateID}, list(stateID)},
		{&ReadArgs{StateID: testStateID, Offset: 1, Count: 2}, list(25, stateID, u64(1), 2),
			&ReadResult{EOF: true, Data: []byte("data")}, list(1, "data")},
		{&WriteArgs{StateID: testStateID, Offset: 1, Stability: FileSync, Data: []byte("d")}, list(38, stateID, u64(1), 2, "d"),
			&WriteResult{Count: 3, Stability: DataSync, Verifier: testVerifier}, list(3, 1, verifier)},
		{&CloneArgs{testStateID, testStateID, 1, 2, 3}, list(71, stateID, stateID, u64(1), u64(2), u64(3)), nil, nil},
		{&AllocateArgs{StateID: testStateID, Offset: 1, Length: 2}, list(59, stateID, u64(1), u64(2)), nil, nil},
		{&SeekArgs{StateID: testStateID, Offset: 2, SeeksHole: true}, list(69, stateID, u64(2), 1), &SeekResult{EOF: true, Offset: 3}, list(1, u64(3))},
		{&CommitArgs{Offset: 1, Count: 2}, list(5, u64(1), 2), &CommitResult{Verifier: testVerifier}, list(verifier)},
	}
}

func getSessionSamples() []sample {
	channel := ChannelAttributes{
		HeaderPadSize: 1, MaxRequestSize: 2, MaxResponseSize: 3, MaxResponseSizeCached: 4, MaxOperations: 5, MaxRequests: 6,
	}
	channelFields := &reference.ChannelAttrs4{
		CaHeaderpadsize: 1, CaMaxrequestsize: 2, CaMaxresponsesize: 3, CaMaxresponsesizeCached: 4, CaMaxoperations: 5, CaMaxrequests: 6,
	}
	emptyChannel := &reference.ChannelAttrs4{}
	credentials := []rpc.Credential{{}, {Flavor: rpc.AuthSys, Stamp: 2, MachineName: "m", UID: 3, GID: 4, Groups: []uint32{5}}}
	exchanged := &ExchangeIDResult{ClientID: 1, SequenceID: 2, Flags: 3, ServerMinorID: 4, ServerMajorID: "major", ServerScope: "scope"}
	exchangedFields := list(u64(1), 2, 3, 0, u64(4), "major", "scope", 0)
	return []sample{
		{&ExchangeIDArgs{Verifier: testVerifier, OwnerID: "o", Flags: 7, Implementation: &ImplementationID{Domain: "d", Name: "n", Date: testTime}},
			list(42, verifier, "o", 7, 0, 1, "d", "n", timestamp), exchanged, exchangedFields},
		{&ExchangeIDArgs{Verifier: testVerifier, StateProtection: StateProtectionSSV},
			list(42, verifier, "", 0, 2, 0, 0, 0, 0, 0, 0, 0), exchanged, exchangedFields},
		{&CreateSessionArgs{ClientID: 1, SequenceID: 2, Flags: 3, ForeChannel: channel, CallbackProgram: 9, CallbackCredentials: credentials},
			list(43, u64(1), 2, 3, channelFields, emptyChannel, 9, 2, 0, 1, 2, "m", 3, 4, 1, 5),
			&CreateSessionResult{SessionID: testSessionID, SequenceID: 2, Flags: 3, BackChannel: channel},
			list(sessionID, 2, 3, emptyChannel, channelFields)},
		{&BackchannelControlArgs{CallbackProgram: 9, CallbackCredentials: credentials[:1]}, list(40, 9, 1, 0), nil, nil},
		{&BindConnToSessionArgs{SessionID: testSessionID, Direction: ChannelBackOrBoth}, list(41, sessionID, 7, 0),
			&BindConnToSessionResult{SessionID: testSessionID, Direction: ChannelBoth}, list(sessionID, 3, 0)},
		{&DestroySessionArgs{SessionID: testSessionID}, list(44, sessionID), nil, nil},
		{&SequenceArgs{SessionID: testSessionID, SequenceID: 2, SlotID: 3, HighestSlotID: 4, CacheThis: true}, list(53, sessionID, 2, 3, 4, 1),
			&SequenceResult{SessionID: testSessionID, SequenceID: 2, SlotID: 3, HighestSlotID: 4, TargetHighestSlotID: 5, StatusFlags: 6},
			list(sessionID, 2, 3, 4, 5, 6)},
		{&DestroyClientIDArgs{ClientID: 1}, list(57, u64(1)), nil, nil},
		{&ReclaimCompleteArgs{OneFileSystem: true}, list(58, 1), nil, nil},
	}
}

func getLayoutSamples(t testing.TB) []sample {
	deviceErrors := []DeviceError{{DeviceID: testDeviceID, Status: ErrNXIO, Opcode: OpWrite}}
	address := NetworkAddress{NetworkID: "tcp", UniversalAddress: "127.0.0.1.8.1"}
	layout := Layout{Offset: 3, Length: 4, IOMode: IOModeReadWrite, FlexFiles: FlexFilesLayout{
		StripeUnit: 5, Flags: FlexFilesNoReadIO, StatisticsIntervalSeconds: 7, Mirrors: []Mirror{{DataServers: []DataServer{{
			DeviceID: testDeviceID, Efficiency: 6, StateID: testStateID, FileHandles: []FileHandle{testHandle}, User: "8", Group: "9",
		}}}},
	}}
	layoutBody := xdrtest.Concatenate(t, u64(5), 1, 1, deviceID, 6, stateID, 1, "handle", "8", "9", 4, 7)
	report := FlexFilesReturn{
		IOErrors: []IOError{{Offset: 1, Length: 2, StateID: testStateID, Errors: deviceErrors}},
		IOStatistics: []IOStatistics{{
			Offset: 3, Length: 4, StateID: testStateID, Read: IOInfo{OperationCount: 5, ByteCount: 6}, DeviceID: testDeviceID,
			Update: FlexFilesUpdate{Address: address, FileHandle: testHandle, Duration: testTime, IsLocal: true, Read: IOLatency{
				OperationsRequested: 7, BytesRequested: 8, OperationsCompleted: 9, BytesCompleted: 10, BytesNotDelivered: 11, TotalBusyTime: testTime,
			}},
		}},
	}
	reportBody := xdrtest.Concatenate(t, 1, u64(1), u64(2), stateID, 1, deviceID, 6, 38,
		1, u64(3), u64(4), stateID, u64(5), u64(6), u64(0), u64(0), deviceID, "tcp", "127.0.0.1.8.1", "handle",
		u64(7), u64(8), u64(9), u64(10), u64(11), timestamp, u64(0), 0, make(fixed, 64), timestamp, 1)
	return []sample{
		{&LayoutGetArgs{LayoutType: LayoutTypeFlexFiles, IOMode: IOModeRead, Offset: 5, Length: 6, MinimumLength: 7, StateID: testStateID, MaxCount: 8},
			list(50, 0, 4, 1, u64(5), u64(6), u64(7), stateID, 8),
			&LayoutGetResult{ReturnOnClose: true, StateID: testStateID, Layouts: []Layout{layout}},
			list(1, stateID, 1, u64(3), u64(4), 2, 4, layoutBody)},
		{&LayoutCommitArgs{Offset: 2, Length: 3, StateID: testStateID, LastWriteOffset: new(u64(5)), ModifyTime: &testTime, LayoutType: LayoutTypeFlexFiles},
			list(49, u64(2), u64(3), 0, stateID, 1, u64(5), 1, timestamp, 4, ""), &LayoutCommitResult{NewSize: new(u64(6))}, list(1, u64(6))},
		{&LayoutReturnArgs{LayoutType: LayoutTypeFlexFiles, IOMode: IOModeAny, ReturnType: ReturnFile, Offset: 5, Length: 6, StateID: testStateID, FlexFiles: report},
			list(51, 0, 4, 3, 1, u64(5), u64(6), stateID, reportBody), &LayoutReturnResult{StateID: &testStateID}, list(1, stateID)},
		{&LayoutReturnArgs{LayoutType: LayoutTypeFlexFiles, IOMode: IOModeRead, ReturnType: ReturnAll}, list(51, 0, 4, 1, 3), &LayoutReturnResult{}, list(0)},
		{&LayoutErrorArgs{Offset: 1, Length: 2, StateID: testStateID, Errors: deviceErrors},
			list(64, u64(1), u64(2), stateID, 1, deviceID, 6, 38), nil, nil},
		{&LayoutStatsArgs{Offset: 1, Length: 2, StateID: testStateID, Write: IOInfo{OperationCount: 5, ByteCount: 6},
			DeviceID: testDeviceID, LayoutType: LayoutTypeFlexFiles, Body: []byte("b")},
			list(65, u64(1), u64(2), stateID, u64(0), u64(0), u64(5), u64(6), deviceID, 4, "b"), nil, nil},
		{&GetDeviceInfoArgs{DeviceID: testDeviceID, LayoutType: LayoutTypeFlexFiles, MaxCount: 5, Notifications: NewBitmap(NotifyDeviceChange, NotifyDeviceDelete)},
			list(47, deviceID, 4, 5, 1, 6),
			&GetDeviceInfoResult{Notifications: Bitmap{6}, Address: DeviceAddress{
				Addresses: []NetworkAddress{address}, Versions: []DeviceVersion{{Version: 3, ReadSize: 7, WriteSize: 8}}}},
			list(4, xdrtest.Concatenate(t, 1, "tcp", "127.0.0.1.8.1", 1, 3, 0, 7, 8, 0), 1, 6)},
	}
}

func getCallbackSamples() []sample {
	return []sample{
		{&CallbackSequenceArgs{SessionID: testSessionID, SequenceID: 2, SlotID: 3, HighestSlotID: 4,
			ReferringCalls: []ReferringCallList{{SessionID: testSessionID, Calls: []ReferringCall{{SequenceID: 5, SlotID: 6}}}}},
			list(11, sessionID, 2, 3, 4, 0, 1, sessionID, 1, 5, 6),
			&CallbackSequenceResult{SessionID: testSessionID, SequenceID: 2, SlotID: 3, HighestSlotID: 4, TargetHighestSlotID: 5},
			list(sessionID, 2, 3, 4, 5)},
		{&CallbackLayoutRecallArgs{LayoutType: LayoutTypeFlexFiles, IOMode: IOModeAny, RecallType: ReturnFile,
			FileHandle: testHandle, Offset: 5, Length: 6, StateID: testStateID},
			list(5, 4, 3, 0, 1, "handle", u64(5), u64(6), stateID), nil, nil},
		{&CallbackLayoutRecallArgs{LayoutType: LayoutTypeFlexFiles, IOMode: IOModeAny, Changed: true, RecallType: ReturnFSID, FSID: FSID{Major: 5, Minor: 6}},
			list(5, 4, 3, 1, 2, u64(5), u64(6)), nil, nil},
		{&CallbackNotifyLockArgs{FileHandle: testHandle, Owner: StateOwner{ClientID: 5, Owner: "owner"}}, list(13, "handle", u64(5), "owner"), nil, nil},
	}
}
