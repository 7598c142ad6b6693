package namespace

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Clients identify a file by its ID, and cp refuses to copy between equal inode numbers. So a file has another ID in
// each snapshot, its version ID. That is computed and not stored, so that a read of a snapshot writes nothing.
//
// A chunk is the set of IDs with equal upper 32 bits. Live files occupy few chunks: about one for each term.
// Each snapshot maps those, in order, to a range of chunks of its own.
const (
	// snapshotDirectoryFlag turns the ID of a directory into that of its snapshot directory. It exceeds every live ID.
	snapshotDirectoryFlag = object.FirstSnapshotFileID
	// This fails to compile if a live ID could reach that flag.
	_ = snapshotDirectoryFlag - metastore.IDLimit

	chunkBitCount = 32
	// The chunks of version IDs. Those IDs stay below 2^63, where the mount has node IDs of its own.
	firstVersionChunk = 1 << (62 - chunkBitCount)
	endVersionChunk   = 1 << (63 - chunkBitCount)
	// idMargin exceeds the number of IDs that are allocated during one BeginSnapshot.
	idMargin = 1 << 30
)

// IsInSnapshot reports whether id is that of a snapshot directory or of a file below one. Such a file is read-only.
func IsInSnapshot(id object.FileID) bool { return id >= snapshotDirectoryFlag }

func getSnapshotDirectoryID(tree object.FileID) object.FileID { return tree | snapshotDirectoryFlag }

func getChunk[ID ~uint64](id ID) uint32 { return uint32(id >> chunkBitCount) }

func isVersionID(id object.FileID) bool { return getChunk(id) >= firstVersionChunk }

// moveToChunk returns the ID in chunk that has the lower bits of id.
func moveToChunk(id object.FileID, chunk uint32) object.FileID {
	return object.FileID(chunk)<<chunkBitCount | object.FileID(uint32(id))
}

// versionIDRange corresponds to the first chunkCount of versionIDSpace.liveChunks.
type versionIDRange struct{ firstChunk, chunkCount uint32 }

func (r versionIDRange) getEnd() uint32 { return r.firstChunk + r.chunkCount }

// versionIDSpace allocates the ID ranges of snapshots.
type versionIDSpace struct {
	// liveChunks ascends, and has the chunk of each file in a snapshot. It only grows at its end, as IDs do.
	liveChunks []uint32
	// nextChunk follows the latest range. If it is 0, the next range starts at a random chunk.
	nextChunk uint32
}

func (s *versionIDSpace) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &s.nextChunk)
	xdr.Uint32Slice(c, &s.liveChunks, firstVersionChunk)
}

// allocateRange returns the next range that overlaps none of the snapshots, which ascend by range. It continues at the start
// after the end of the space, so a client could confuse a file only with one of a snapshot that was deleted a whole cycle ago.
func (s *versionIDSpace) allocateRange(snapshots []*Snapshot) (versionIDRange, error) {
	if s.nextChunk == 0 {
		s.nextChunk = firstVersionChunk + rand.Uint32N(endVersionChunk-firstVersionChunk)
	}
	for _, start := range [...]uint32{s.nextChunk, firstVersionChunk} {
		candidate := versionIDRange{firstChunk: start, chunkCount: uint32(len(s.liveChunks))}
		for _, snapshot := range snapshots {
			if used := snapshot.idRange; used.firstChunk < candidate.getEnd() && candidate.firstChunk < used.getEnd() {
				candidate.firstChunk = used.getEnd()
			}
		}
		if candidate.getEnd() <= endVersionChunk {
			s.nextChunk = candidate.getEnd()
			return candidate, nil
		}
	}
	return versionIDRange{}, fmt.Errorf("%w: the %d existing snapshots use all inode numbers", ErrInvalidSnapshot, len(snapshots))
}

// extendLiveChunks appends the later chunks of earlier terms that have an inode, and all chunks of this term.
func (n *Namespace) extendLiveChunks(chunks []uint32) ([]uint32, error) {
	chunks = slices.Clip(chunks)
	var next uint32
	if len(chunks) > 0 {
		next = chunks[len(chunks)-1] + 1
	}
	termStart := object.FileID(metastore.GetFirstID(n.leader.Term()))
	for next < getChunk(termStart) {
		lower := makeFileKey(inodeTable, moveToChunk(0, next))
		next = getChunk(termStart)
		err := n.leader.Scan(lower, makeFileKey(inodeTable, termStart), func(key, _ []byte) bool {
			chunk := getChunk(binary.BigEndian.Uint64(key[1:]))
			chunks, next = append(chunks, chunk), chunk+1
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	for last := getChunk(n.leader.AllocateID() + idMargin); next <= last; next++ {
		chunks = append(chunks, next)
	}
	return chunks, nil
}

// getVersionID returns the ID of the live file in snapshot, or 0 if file is 0 or too new for it.
func (table *snapshotTable) getVersionID(snapshot *Snapshot, file object.FileID) object.FileID {
	index, found := slices.BinarySearch(table.idSpace.liveChunks[:snapshot.idRange.chunkCount], getChunk(file))
	if !found || file == 0 {
		return 0
	}
	return moveToChunk(file, snapshot.idRange.firstChunk+uint32(index))
}

// resolveVersionID is the inverse of getVersionID. snapshot is nil unless id belongs to a ready snapshot.
func (table *snapshotTable) resolveVersionID(id object.FileID) (snapshot *Snapshot, file object.FileID) {
	chunk := getChunk(id)
	index := sort.Search(len(table.byIDRange), func(index int) bool { return table.byIDRange[index].idRange.getEnd() > chunk })
	if index == len(table.byIDRange) {
		return nil, 0
	}
	if snapshot = table.byIDRange[index]; snapshot.idRange.firstChunk > chunk || snapshot.State != SnapshotReady {
		return nil, 0
	}
	return snapshot, moveToChunk(id, table.idSpace.liveChunks[chunk-snapshot.idRange.firstChunk])
}

// RandomizeVersionIDs is for a restored backup. Its next ranges have been used by snapshots that clients may still cache.
func (n *Namespace) RandomizeVersionIDs() {
	var batch metastore.Batch
	batch.Set([]byte(versionIDSpaceKey), xdr.Marshal(&versionIDSpace{liveChunks: n.snapshots.Load().idSpace.liveChunks}))
	n.leader.Submit(&batch)
}
