package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// LayoutType identifies the format of layouts and device addresses.
type LayoutType uint32

// LayoutTypeFlexFiles is the only layout type whose bodies this package codes.
const LayoutTypeFlexFiles LayoutType = 4

// IOMode is the access that a layout permits.
type IOMode uint32

// Values of IOMode.
const (
	IOModeRead IOMode = iota + 1
	IOModeReadWrite
	IOModeAny
)

// ReturnType is the scope of a layout return or recall.
type ReturnType uint32

// Values of ReturnType.
const (
	ReturnFile ReturnType = iota + 1
	ReturnFSID
	ReturnAll
)

// Numbers in the notification bitmaps of GETDEVICEINFO.
const (
	NotifyDeviceChange = 1
	NotifyDeviceDelete = 2
)

// Layout is a flexible file layout for one byte range.
type Layout struct {
	Offset    uint64
	Length    uint64
	IOMode    IOMode
	FlexFiles FlexFilesLayout
}

// CodeXDR implements xdr.Value.
func (v *Layout) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Uint32(c, &v.IOMode)
	codeFlexFilesBody(c, v.FlexFiles.CodeXDR)
}

// LayoutGetArgs holds the arguments of LAYOUTGET.
type LayoutGetArgs struct {
	SignalAvailable bool
	LayoutType      LayoutType
	IOMode          IOMode
	Offset          uint64
	Length          uint64
	MinimumLength   uint64
	StateID         StateID
	MaxCount        uint32 // limit of the encoded layouts, in bytes
	// IsForCommit means that the client only has writes of earlier grants to commit, so it accepts FlexFilesCommitOnly.
	IsForCommit bool
}

// Opcode implements Args.
func (v *LayoutGetArgs) Opcode() Opcode {
	if v.IsForCommit {
		return OpGetCommitLayout
	}
	return OpLayoutGet
}

// CodeXDR implements xdr.Value.
func (v *LayoutGetArgs) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.SignalAvailable)
	xdr.Uint32(c, &v.LayoutType)
	xdr.Uint32(c, &v.IOMode)
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Uint64(c, &v.MinimumLength)
	v.StateID.CodeXDR(c)
	xdr.Uint32(c, &v.MaxCount)
}

// LayoutGetResult is the result of LAYOUTGET.
type LayoutGetResult struct {
	ReturnOnClose       bool
	StateID             StateID
	Layouts             []Layout
	WillSignalAvailable bool // only with ErrLayoutTryLater
}

// CodeXDR implements xdr.Value.
func (v *LayoutGetResult) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.ReturnOnClose)
	v.StateID.CodeXDR(c)
	xdr.Slice(c, &v.Layouts, maxListLength)
}

// IsCommitOnly reports whether the result is one layout with FlexFilesCommitOnly.
func (v *LayoutGetResult) IsCommitOnly() bool {
	return len(v.Layouts) == 1 && v.Layouts[0].FlexFiles.Flags&FlexFilesCommitOnly != 0
}

// LayoutCommitArgs holds the arguments of LAYOUTCOMMIT.
type LayoutCommitArgs struct {
	Offset          uint64
	Length          uint64
	Reclaim         bool
	StateID         StateID
	LastWriteOffset *uint64 // offset of the last byte written, or nil
	ModifyTime      *Time
	LayoutType      LayoutType
	Body            []byte // empty for flexible files
}

// Opcode implements Args.
func (*LayoutCommitArgs) Opcode() Opcode { return OpLayoutCommit }

// CodeXDR implements xdr.Value.
func (v *LayoutCommitArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	xdr.Bool(c, &v.Reclaim)
	v.StateID.CodeXDR(c)
	xdr.OptionalFunc(c, &v.LastWriteOffset, xdr.Uint64)
	xdr.Optional(c, &v.ModifyTime)
	xdr.Uint32(c, &v.LayoutType)
	xdr.Opaque(c, &v.Body, MaxTextLength)
}

// LayoutCommitResult is the result of LAYOUTCOMMIT.
type LayoutCommitResult struct {
	NewSize *uint64 // nil if the size did not change
}

// CodeXDR implements xdr.Value.
func (v *LayoutCommitResult) CodeXDR(c *xdr.Codec) { xdr.OptionalFunc(c, &v.NewSize, xdr.Uint64) }

// LayoutReturnArgs holds the arguments of LAYOUTRETURN. The fields after
// ReturnType apply to ReturnFile.
type LayoutReturnArgs struct {
	Reclaim    bool
	LayoutType LayoutType
	IOMode     IOMode
	ReturnType ReturnType
	Offset     uint64
	Length     uint64
	StateID    StateID
	FlexFiles  FlexFilesReturn // for LayoutTypeFlexFiles
}

// Opcode implements Args.
func (*LayoutReturnArgs) Opcode() Opcode { return OpLayoutReturn }

// CodeXDR implements xdr.Value.
func (v *LayoutReturnArgs) CodeXDR(c *xdr.Codec) {
	xdr.Bool(c, &v.Reclaim)
	xdr.Uint32(c, &v.LayoutType)
	xdr.Uint32(c, &v.IOMode)
	xdr.Uint32(c, &v.ReturnType)
	if v.ReturnType != ReturnFile {
		return
	}
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.StateID.CodeXDR(c)
	if v.LayoutType != LayoutTypeFlexFiles {
		var ignored []byte
		xdr.Opaque(c, &ignored, MaxDataLength)
		return
	}
	xdr.Nested(c, MaxDataLength, func(c *xdr.Codec) {
		// Linux sends an empty body if it cannot allocate the report.
		if !c.IsDecoding() || len(c.Remaining()) > 0 {
			v.FlexFiles.CodeXDR(c)
		}
	})
}

// LayoutReturnResult is the result of LAYOUTRETURN.
type LayoutReturnResult struct {
	StateID *StateID // nil if the client holds no further layout of the file
}

// CodeXDR implements xdr.Value.
func (v *LayoutReturnResult) CodeXDR(c *xdr.Codec) { xdr.Optional(c, &v.StateID) }

// DeviceError reports an operation that failed on a data server.
type DeviceError struct {
	DeviceID DeviceID
	Status   Status
	Opcode   Opcode
}

// CodeXDR implements xdr.Value.
func (v *DeviceError) CodeXDR(c *xdr.Codec) {
	v.DeviceID.CodeXDR(c)
	xdr.Uint32(c, &v.Status)
	xdr.Uint32(c, &v.Opcode)
}

// LayoutErrorArgs holds the arguments of LAYOUTERROR.
type LayoutErrorArgs struct {
	Offset  uint64
	Length  uint64
	StateID StateID
	Errors  []DeviceError
}

// Opcode implements Args.
func (*LayoutErrorArgs) Opcode() Opcode { return OpLayoutError }

// CodeXDR implements xdr.Value.
func (v *LayoutErrorArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.StateID.CodeXDR(c)
	xdr.Slice(c, &v.Errors, maxListLength)
}

// IOInfo counts I/O operations and their bytes.
type IOInfo struct {
	OperationCount uint64
	ByteCount      uint64
}

// CodeXDR implements xdr.Value.
func (v *IOInfo) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.OperationCount)
	xdr.Uint64(c, &v.ByteCount)
}

// LayoutStatsArgs holds the arguments of LAYOUTSTATS.
type LayoutStatsArgs struct {
	Offset     uint64
	Length     uint64
	StateID    StateID
	Read       IOInfo
	Write      IOInfo
	DeviceID   DeviceID
	LayoutType LayoutType
	Body       []byte // an encoded FlexFilesUpdate
}

// Opcode implements Args.
func (*LayoutStatsArgs) Opcode() Opcode { return OpLayoutStats }

// CodeXDR implements xdr.Value.
func (v *LayoutStatsArgs) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.StateID.CodeXDR(c)
	v.Read.CodeXDR(c)
	v.Write.CodeXDR(c)
	v.DeviceID.CodeXDR(c)
	xdr.Uint32(c, &v.LayoutType)
	xdr.Opaque(c, &v.Body, MaxTextLength)
}

// GetDeviceInfoArgs holds the arguments of GETDEVICEINFO.
type GetDeviceInfoArgs struct {
	DeviceID      DeviceID
	LayoutType    LayoutType
	MaxCount      uint32 // limit of the encoded address, in bytes
	Notifications Bitmap
}

// Opcode implements Args.
func (*GetDeviceInfoArgs) Opcode() Opcode { return OpGetDeviceInfo }

// CodeXDR implements xdr.Value.
func (v *GetDeviceInfoArgs) CodeXDR(c *xdr.Codec) {
	v.DeviceID.CodeXDR(c)
	xdr.Uint32(c, &v.LayoutType)
	xdr.Uint32(c, &v.MaxCount)
	v.Notifications.CodeXDR(c)
}

// GetDeviceInfoResult is the result of GETDEVICEINFO.
type GetDeviceInfoResult struct {
	Address       DeviceAddress
	Notifications Bitmap
	MinimumCount  uint32 // only with ErrTooSmall
}

// CodeXDR implements xdr.Value.
func (v *GetDeviceInfoResult) CodeXDR(c *xdr.Codec) {
	codeFlexFilesBody(c, v.Address.CodeXDR)
	v.Notifications.CodeXDR(c)
}
