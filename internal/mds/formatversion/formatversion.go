// Package formatversion lists the versions of everything that a metadata server stores.
//
// Invariant: no constant ever decreases or leaves the sum Store. Store therefore
// increases with every change of a format, and one comparison with it refuses
// newer metadata before any record is read or written.
package formatversion

// The version of each part. It covers the part's keys, values and indexes.
const (
	// Log covers the payload of Raft log frames and the encoding of batches.
	Log = 1
	// Database covers the applied position, the witness set, and Pebble's format major version and options.
	Database = 3
	// Dump covers the stream of a backup or a snapshot.
	Dump = 1
	// Namespace covers inodes, directories, xattrs, ACLs, quotas, the trash and snapshots.
	Namespace = 10
	// Keyed covers the records and indexes of mirrors, repairs and data servers, the audit log and the clock history.
	Keyed = 13
	// Client covers the records of clients that may reclaim.
	Client = 6
	// Reclaimable covers the records of locks, share denials and opens.
	Reclaimable = 3
	// Replay covers the stored replies of session slots.
	Replay = 2
)

// Store is the version of the metadata as a whole. Every log frame, backup,
// snapshot and connection between members states it.
const Store = Log + Database + Dump + Namespace + Keyed + Client + Reclaimable + Replay

// FirstReleasedStore is the value of Store in the first release.
const FirstReleasedStore = 14

// IsReadable reports whether this program reads metadata with the given store version.
func IsReadable(storeVersion uint32) bool {
	return FirstReleasedStore <= storeVersion && storeVersion <= Store
}
