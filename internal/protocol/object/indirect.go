package object

import "time"

// WriteBackIdlePeriod precedes the WRITE of an IndirectReportWriteBack. It is below the 30 s for which Linux can keep a page dirty.
const WriteBackIdlePeriod = 10 * time.Second

// IndirectProcedure is the kind of an IndirectCall.
type IndirectProcedure string

// The values of IndirectProcedure.
const (
	IndirectRead   IndirectProcedure = "read"
	IndirectWrite  IndirectProcedure = "write"
	IndirectCommit IndirectProcedure = "commit"
	// IndirectReserve asks for the quota that a direct write up to EndOffset needs.
	IndirectReserve IndirectProcedure = "reserve"
	// IndirectGetSize asks for the file's size on behalf of a direct read up to EndOffset.
	IndirectGetSize IndirectProcedure = "get_size"
	// IndirectReportWriteBack tells of a direct flush that is a single unstable WRITE, after WriteBackIdlePeriod without
	// a request. Only Linux's flusher thread sends one, because a call's flush of a single WRITE is stable. IndirectDone
	// asks for a probe: a wrong verifier in the reply to the COMMIT, after which Linux repeats that durable write.
	IndirectReportWriteBack IndirectProcedure = "report_write_back"
)

// IndirectCall is a request of a Linux host that a data server has refused for its
// epoch. The metadata server executes it if Epoch is that of an indirect layout of File.
// IndirectReserve, IndirectGetSize and IndirectReportWriteBack concern a request that the data server executes itself.
type IndirectCall struct {
	Procedure IndirectProcedure `json:"procedure"`
	File      FileID            `json:"file_id"`
	Epoch     Epoch             `json:"epoch"`
	ID        IndirectCallID    `json:"id"`
	// Account is the usage.Account of the layout.
	Account    uint32 `json:"account"`
	IsUnstable bool   `json:"unstable,omitempty"`
	ReadCount  uint32 `json:"read_count,omitempty"`
	Data       []byte `json:"data,omitempty"`
	// EndOffset is, for an IndirectCommit, the end of the writes that it covers, or zero if that is unknown.
	EndOffset uint64 `json:"end_offset,omitempty"`
	// FollowsProbe means that the WRITE of an IndirectReportWriteBack is the first since a probe, and has the probed offset.
	FollowsProbe bool `json:"follows_probe,omitempty"`
}

// IndirectCallID is equal for a call and its retransmissions.
type IndirectCallID struct {
	Store  StoreID `json:"store_id"`
	XID    uint32  `json:"xid"`
	Offset uint64  `json:"offset"`
}

// IndirectOutcome tells a data server how to answer an IndirectCall.
type IndirectOutcome string

const (
	// IndirectDone means that the call has succeeded. A write is then durable on every mirror.
	IndirectDone IndirectOutcome = "done"
	// IndirectDelayed means that the host must repeat the call.
	IndirectDelayed IndirectOutcome = "delayed"
	// IndirectFailed means that the write cannot succeed later either; see FlushPolicy.
	IndirectFailed IndirectOutcome = "failed"
	// IndirectRefused means that the data server's refusal stands.
	IndirectRefused IndirectOutcome = "refused"
)

// IndirectResult is the reply to an IndirectCall.
type IndirectResult struct {
	Outcome IndirectOutcome `json:"outcome"`
	Data    []byte          `json:"data,omitempty"`
	EOF     bool            `json:"eof,omitempty"`
	// Size is the size limit after an IndirectReserve, and the file's size after an IndirectGetSize.
	Size uint64 `json:"size,omitempty"`
}
