// Package auditlog defines the entries of the audit log, and the queries that read them.
package auditlog

import (
	"bytes"
	"path/filepath"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Operation names what a client has requested, or an operator command.
type Operation string

// The operations of clients.
const (
	Open     Operation = "open"
	Create   Operation = "create"
	Link     Operation = "link"
	Delete   Operation = "delete"
	Rename   Operation = "rename"
	Truncate Operation = "truncate"
	Chmod    Operation = "chmod"
	Chown    Operation = "chown"
	SetACL   Operation = "setacl"
	// Read and Write are the I/O of a client that has not opened the file.
	Read  Operation = "read"
	Write Operation = "write"
	// The following are recorded only as denials.
	Lookup   Operation = "lookup"
	List     Operation = "list"
	SetTimes Operation = "settimes"
	GetXattr Operation = "getxattr"
	SetXattr Operation = "setxattr"
)

// IsReportable reports whether a mount may report a denial of o. Gap stands for the denials that it cannot detect.
func (o Operation) IsReportable() bool {
	return slices.Contains([]Operation{Open, Create, Delete, Rename, Truncate, Chmod, Chown, SetACL, Lookup, List, SetTimes, GetXattr, SetXattr, Gap}, o)
}

// Gap is the operation of an entry which states that other entries are missing.
const Gap Operation = "gap"

// Result is the outcome of an operation.
type Result string

// The results.
const (
	OK     Result = "ok"
	Denied Result = "denied"
	// Failed is a command that has returned an error. It can have had part of its effect.
	Failed Result = "failed"
	// Unknown is the result of a gap, of a command whose end the server has not seen, and of an open that the client's host may have refused.
	Unknown Result = "unknown"
)

// The limits of the retention, and its default.
const (
	MinRetention     = time.Second
	MaxRetention     = 3650 * 24 * time.Hour
	DefaultRetention = 90 * 24 * time.Hour
)

// maxFieldLength limits each text of a stored entry, in bytes.
const maxFieldLength = 16 << 10

// MaxOtherPathCount limits Entry.OtherPaths.
const MaxOtherPathCount = 32

// Actor is the origin of an operation.
type Actor struct {
	// UID is the user before root squash, or nil if that is unknown.
	UID *uint32 `json:"uid"`
	// Host is the IP address of a client, or the host name of an operator.
	Host string `json:"host"`
	// Client is the name of the NFS client, or the address from which the leader has received a command.
	Client string `json:"client,omitempty"`
}

// Entry is one event. Paths are byte strings, because they can be invalid UTF-8.
type Entry struct {
	// Time is in nanoseconds since the Unix epoch.
	Time int64 `json:"time"`
	Actor
	Operation Operation `json:"operation"`
	Path      []byte    `json:"path,omitempty"`
	// NewPath is the target of a rename, a link or a restore.
	NewPath []byte `json:"new_path,omitempty"`
	// OtherPaths holds the file's other names in audited trees. CodeXDR omits it; see CodeOtherPaths.
	OtherPaths [][]byte `json:"other_paths,omitempty"`
	// HasUnlistedPaths means that OtherPaths can be incomplete.
	HasUnlistedPaths bool          `json:"has_unlisted_paths,omitempty"`
	File             object.FileID `json:"file_id,omitempty"`
	Detail           string        `json:"detail,omitempty"`
	Result           Result        `json:"result"`
	// Error explains a Result other than OK.
	Error string `json:"error,omitempty"`
}

// CodeXDR implements xdr.Value.
func (e *Entry) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &e.Time)
	xdr.OptionalFunc(c, &e.UID, xdr.Uint32[uint32])
	xdr.Uint64(c, &e.File)
	xdr.String(c, &e.Operation, maxFieldLength)
	xdr.String(c, &e.Result, maxFieldLength)
	for _, text := range [...]*string{&e.Host, &e.Client, &e.Detail, &e.Error} {
		codeField(c, text)
	}
	codeField(c, &e.Path)
	codeField(c, &e.NewPath)
}

// CodeOtherPaths codes the fields that most entries lack.
func (e *Entry) CodeOtherPaths(c *xdr.Codec) {
	xdr.SliceFunc(c, &e.OtherPaths, MaxOtherPathCount, codeField[[]byte])
	xdr.Bool(c, &e.HasUnlistedPaths)
}

// codeField replaces the middle of an overlong field by "...", so that no input can prevent an entry.
func codeField[Text string | []byte](c *xdr.Codec, field *Text) {
	const keptLength = maxFieldLength/2 - 2
	text := string(*field)
	if len(text) > maxFieldLength {
		text = text[:keptLength] + "..." + text[len(text)-keptLength:]
	}
	if xdr.String(c, &text, maxFieldLength); c.IsDecoding() {
		*field = Text(text)
	}
}

// Position orders the entries, also across leaders.
type Position uint64

// Query selects entries.
type Query struct {
	// After is 0, or the Last of the previous page.
	After Position `json:"after,string"`
	// End is 0 for the present end of the log, or the End of the previous page.
	End Position `json:"end,string"`
	// Since is the earliest Time.
	Since int64 `json:"since"`
	// Path, unless it is empty, selects the entries at or below a clean absolute path.
	Path []byte  `json:"path,omitempty"`
	UID  *uint32 `json:"uid,omitempty"`
}

// Selects reports whether entry belongs to the result. A gap concerns every path and user.
func (q *Query) Selects(entry *Entry) bool {
	if entry.Operation == Gap {
		return entry.Time >= q.Since
	}
	hasUser := q.UID == nil || entry.UID != nil && *entry.UID == *q.UID
	return entry.Time >= q.Since && hasUser && (len(q.Path) == 0 || q.concernsTree(entry))
}

// treeOperations also change the files below their paths.
var treeOperations = []Operation{Rename, "snapshot restore", "trash restore", "trash purge"}

func (q *Query) concernsTree(entry *Entry) bool {
	return entry.HasUnlistedPaths || slices.ContainsFunc(append([][]byte{entry.Path, entry.NewPath}, entry.OtherPaths...), func(path []byte) bool {
		if len(path) > 0 {
			// The entry of a command has the path as its operator has spelled it.
			path = []byte(filepath.Clean(string(path)))
		}
		return isInTree(path, q.Path) || isInTree(removeSnapshotName(path), q.Path) ||
			len(path) > 0 && slices.Contains(treeOperations, entry.Operation) && isInTree(q.Path, path)
	})
}

func isInTree(path, tree []byte) bool {
	rest, hasPrefix := bytes.CutPrefix(path, tree)
	return hasPrefix && (len(rest) == 0 || rest[0] == '/' || string(tree) == "/")
}

// removeSnapshotName returns the live path that corresponds to a path in a snapshot, and any other path unchanged.
func removeSnapshotName(path []byte) []byte {
	tree, rest, _ := bytes.Cut(path, []byte("/"+coherence.SnapshotDirectoryName+"/"))
	if index := bytes.IndexByte(rest, '/'); index >= 0 {
		return slices.Concat(tree, rest[index:])
	}
	return path
}

// Page is a part of the result of a Query, which is complete once Last reaches End. It can be empty before that.
type Page struct {
	Entries []Entry  `json:"entries"`
	Last    Position `json:"last,string"`
	End     Position `json:"end,string"`
}
