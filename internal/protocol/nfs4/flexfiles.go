package nfs4

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"

// Bits of FlexFilesLayout.Flags (RFC 8435 section 5.1).
const (
	FlexFilesNoLayoutCommit = 1 << iota
	FlexFilesNoIOThroughMDS
	FlexFilesNoReadIO
	FlexFilesWriteOneMirror
	// FlexFilesCommitOnly is private. The layout's handles permit no write, so its grant has kept the set-ID bits.
	FlexFilesCommitOnly = 1 << 29
	// FlexFilesWriteThrough is private. Another host can store to a mapping of the file, so an overwrite must be saved and pushed before it returns.
	FlexFilesWriteThrough = 1 << 28
)

// codeFlexFilesBody codes LayoutTypeFlexFiles followed by an opaque body.
func codeFlexFilesBody(c *xdr.Codec, body func(*xdr.Codec)) {
	layoutType := LayoutTypeFlexFiles
	if xdr.Uint32(c, &layoutType); layoutType != LayoutTypeFlexFiles {
		c.FailInvalid("layout type", uint32(layoutType))
	}
	xdr.Nested(c, MaxDataLength, body)
}

// FlexFilesLayout is an ff_layout4.
type FlexFilesLayout struct {
	StripeUnit                uint64
	Mirrors                   []Mirror
	Flags                     uint32
	StatisticsIntervalSeconds uint32
}

// CodeXDR implements xdr.Value.
func (v *FlexFilesLayout) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.StripeUnit)
	xdr.Slice(c, &v.Mirrors, maxListLength)
	xdr.Uint32(c, &v.Flags)
	xdr.Uint32(c, &v.StatisticsIntervalSeconds)
}

// Mirror is an ff_mirror4: one copy of a file, striped over its data servers.
type Mirror struct {
	DataServers []DataServer
}

// CodeXDR implements xdr.Value.
func (v *Mirror) CodeXDR(c *xdr.Codec) { xdr.Slice(c, &v.DataServers, maxListLength) }

// DataServer is an ff_data_server4.
type DataServer struct {
	DeviceID    DeviceID
	Efficiency  uint32
	StateID     StateID
	FileHandles []FileHandle // one for each of DeviceAddress.Versions
	User        string
	Group       string
}

// CodeXDR implements xdr.Value.
func (v *DataServer) CodeXDR(c *xdr.Codec) {
	v.DeviceID.CodeXDR(c)
	xdr.Uint32(c, &v.Efficiency)
	v.StateID.CodeXDR(c)
	xdr.Slice(c, &v.FileHandles, maxListLength)
	xdr.String(c, &v.User, MaxOpaqueLength)
	xdr.String(c, &v.Group, MaxOpaqueLength)
}

// DeviceAddress is an ff_device_addr4.
type DeviceAddress struct {
	Addresses []NetworkAddress
	Versions  []DeviceVersion
}

// CodeXDR implements xdr.Value.
func (v *DeviceAddress) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &v.Addresses, maxListLength)
	xdr.Slice(c, &v.Versions, maxListLength)
}

// DeviceVersion is an ff_device_versions4: one NFS version that a data server
// supports.
type DeviceVersion struct {
	Version        uint32
	MinorVersion   uint32
	ReadSize       uint32
	WriteSize      uint32
	TightlyCoupled bool
}

// CodeXDR implements xdr.Value.
func (v *DeviceVersion) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &v.Version)
	xdr.Uint32(c, &v.MinorVersion)
	xdr.Uint32(c, &v.ReadSize)
	xdr.Uint32(c, &v.WriteSize)
	xdr.Bool(c, &v.TightlyCoupled)
}

// FlexFilesReturn is an ff_layoutreturn4.
type FlexFilesReturn struct {
	IOErrors     []IOError
	IOStatistics []IOStatistics
}

// CodeXDR implements xdr.Value.
func (v *FlexFilesReturn) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &v.IOErrors, maxListLength)
	xdr.Slice(c, &v.IOStatistics, maxListLength)
}

// IOError is an ff_ioerr4: the errors of one byte range.
type IOError struct {
	Offset  uint64
	Length  uint64
	StateID StateID
	Errors  []DeviceError
}

// CodeXDR implements xdr.Value.
func (v *IOError) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.StateID.CodeXDR(c)
	xdr.Slice(c, &v.Errors, maxListLength)
}

// IOStatistics is an ff_iostats4.
type IOStatistics struct {
	Offset   uint64
	Length   uint64
	StateID  StateID
	Read     IOInfo
	Write    IOInfo
	DeviceID DeviceID
	Update   FlexFilesUpdate
}

// CodeXDR implements xdr.Value.
func (v *IOStatistics) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Offset)
	xdr.Uint64(c, &v.Length)
	v.StateID.CodeXDR(c)
	v.Read.CodeXDR(c)
	v.Write.CodeXDR(c)
	v.DeviceID.CodeXDR(c)
	v.Update.CodeXDR(c)
}

// FlexFilesUpdate is an ff_layoutupdate4.
type FlexFilesUpdate struct {
	Address    NetworkAddress
	FileHandle FileHandle
	Read       IOLatency
	Write      IOLatency
	Duration   Time
	IsLocal    bool
}

// CodeXDR implements xdr.Value.
func (v *FlexFilesUpdate) CodeXDR(c *xdr.Codec) {
	v.Address.CodeXDR(c)
	v.FileHandle.CodeXDR(c)
	v.Read.CodeXDR(c)
	v.Write.CodeXDR(c)
	v.Duration.CodeXDR(c)
	xdr.Bool(c, &v.IsLocal)
}

// IOLatency is an ff_io_latency4.
type IOLatency struct {
	OperationsRequested     uint64
	BytesRequested          uint64
	OperationsCompleted     uint64
	BytesCompleted          uint64
	BytesNotDelivered       uint64
	TotalBusyTime           Time
	AggregateCompletionTime Time
}

// CodeXDR implements xdr.Value.
func (v *IOLatency) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.OperationsRequested)
	xdr.Uint64(c, &v.BytesRequested)
	xdr.Uint64(c, &v.OperationsCompleted)
	xdr.Uint64(c, &v.BytesCompleted)
	xdr.Uint64(c, &v.BytesNotDelivered)
	v.TotalBusyTime.CodeXDR(c)
	v.AggregateCompletionTime.CodeXDR(c)
}
