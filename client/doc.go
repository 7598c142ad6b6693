// Package client is the Go client of mirrorfs. It speaks NFSv4.2 with flexible
// file layouts to the metadata server and NFSv3 to the data servers.
//
// A [Client] offers a path API like package os, an [io/fs] view ([Client.FS]),
// and a [Handle] API for file system adapters. Paths are slash-separated and
// relative to the root of the store, with or without a leading slash. All
// methods are safe for concurrent use.
//
// # Durability
//
// [File.Sync] and [File.Close] return nil only when the data is saved: durable
// on every mirror, with its layout commit recorded by the metadata server. Until
// then the client retains the data, and rewrites it after any server failure.
//
// # Consistency
//
// Names and attributes are always current. Opening a file, and taking a lock on
// it, reveals every write that any client saved before. A client always reads
// its own writes.
//
// # Outages
//
// Calls wait through server restarts, failovers and repairs until their context
// ends. A change whose context ended may still take effect.
//
// # Errors
//
// Path methods and File methods return *fs.PathError or *os.LinkError. The cause
// is a syscall.Errno, a context's error or one of this package's errors; use
// errors.Is or [ToErrno].
package client
