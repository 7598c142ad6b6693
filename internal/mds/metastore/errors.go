package metastore

import "errors"

var (
	// ErrNotLeader means that the leadership term has ended. A batch whose WaitDurable returned
	// this error may or may not have been committed.
	ErrNotLeader = errors.New("metadata leadership term has ended")
	// ErrOutdated means that another server has seen metadata that this one lacks, because its directory is old, empty or the wrong one.
	ErrOutdated = errors.New("the metadata is older than the data servers; refusing to serve")
	// ErrClosed means that the Store was closed.
	ErrClosed = errors.New("metadata store is closed")
	// ErrCorrupt means that stored or received bytes fail a checksum or violate their format.
	ErrCorrupt = errors.New("metadata is corrupt")
	// ErrUnsupportedVersion means that a format version is unknown to this program.
	ErrUnsupportedVersion = errors.New("unsupported metadata format version")
)
