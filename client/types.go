package client

import "github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"

// Handle is a string that identifies a file, directory or other node. It is
// opaque and stays valid across renames and server restarts.
type Handle = fsclient.Handle

// Attributes describes a node. The Sys method of this package's fs.FileInfo
// values returns a *Attributes.
//
//	Handle                             Handle
//	FileID                             uint64 // The inode number, which is never reused
//	Mode                               uint32 // st_mode: the syscall.S_IF* type and the permission bits
//	LinkCount, UID, GID                uint32
//	DeviceMajor, DeviceMinor           uint32
//	Size                               uint64 // Includes this client's unsaved writes
//	SpaceUsed                          uint64 // Estimates the bytes outside holes; 0 only for an empty file
//	Change                             uint64 // Increases with each change at the server
//	AccessTime, ModifyTime, ChangeTime time.Time
//
// Its methods IsDir(), FileMode() and FileInfo(name) convert it for package fs.
// AccessACL() and DefaultACL() return its ACLs, which are empty if it has none.
type Attributes = fsclient.Attributes

// AttributeUpdate lists attributes to change. A nil field stays unchanged.
//
//	Mode, UID, GID               *uint32 // Mode holds permission bits, at most 07777
//	Size                         *uint64
//	AccessTime, ModifyTime       *time.Time
//	AccessTimeNow, ModifyTimeNow bool // Set that time from the server's clock
//	AccessACL, DefaultACL        *ACL // As for SetAccessACL and SetDefaultACL
type AttributeUpdate = fsclient.AttributeUpdate

// DirectoryEntry is an entry of a directory, other than "." and "..".
//
//	Name       string
//	Cookie     uint64 // Resumes the listing after this entry; greater than 2
//	Attributes Attributes
type DirectoryEntry = fsclient.DirectoryEntry

// FileSystemStatus describes the capacity of the store.
//
//	TotalBytes, FreeBytes, AvailableBytes uint64
//	TotalFiles, FreeFiles                 uint64
//	MaxNameLength                         uint32
type FileSystemStatus = fsclient.FileSystemStatus

// Lock describes a byte-range lock with the semantics of fcntl(2).
//
//	Owner          uint64
//	Type           LockType
//	Offset, Length uint64
//
// Owner is any number. Locks of different owners conflict, also within one
// client. A lock replaces its owner's other locks in the range. A Length of 0
// extends to the end of the file, however it grows.
type Lock = fsclient.Lock

// LockType is the type of an advisory byte-range lock.
type LockType = fsclient.LockType

// Read locks conflict only with write locks.
const (
	ReadLock  LockType = fsclient.ReadLock
	WriteLock LockType = fsclient.WriteLock
)

// Flags of SetXattr, with the values of setxattr(2).
const (
	XattrCreate  = fsclient.XattrCreate
	XattrReplace = fsclient.XattrReplace
)
