// Package fsclient is the file system client behind both the public package
// client and the FUSE mount. It holds a client's state machines: opens, layouts,
// locks, the metadata cache and their recovery. It drives the NFSv4 session
// (nfs4client), the I/O to mirrors (mirrorio) and unsaved writes (writeback).
//
// Package client documents the guarantees, and exposes the stable part of this API.
// Its tests cover this package.
package fsclient
