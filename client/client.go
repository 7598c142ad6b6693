package client

import "github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"

// The types of the API.
type (
	AttributeUpdate  = fsclient.AttributeUpdate
	Attributes       = fsclient.Attributes
	Client           = fsclient.Client
	Credentials      = fsclient.Credentials
	DirectoryEntry   = fsclient.DirectoryEntry
	ErrorReport      = fsclient.ErrorReport
	File             = fsclient.File
	FileSystemStatus = fsclient.FileSystemStatus
	Handle           = fsclient.Handle
	IDRange          = fsclient.IDRange
	LayoutEvent      = fsclient.LayoutEvent
	Lock             = fsclient.Lock
	LockType         = fsclient.LockType
	Options          = fsclient.Options
	Trace            = fsclient.Trace
)

// The constants of the API.
const (
	XattrCreate            = fsclient.XattrCreate
	XattrReplace           = fsclient.XattrReplace
	DefaultMaxUnsavedBytes = fsclient.DefaultMaxUnsavedBytes
	ReadLock               = fsclient.ReadLock
	WriteLock              = fsclient.WriteLock
)

// The errors and functions of the API.
var (
	ErrNotAtEnd           = fsclient.ErrNotAtEnd
	ErrClientClosed       = fsclient.ErrClientClosed
	ErrDataLost           = fsclient.ErrDataLost
	ErrAppendInterrupted  = fsclient.ErrAppendInterrupted
	ErrLockLost           = fsclient.ErrLockLost
	ErrNotAdmitted        = fsclient.ErrNotAdmitted
	ToErrno               = fsclient.ToErrno
	WithCredentials       = fsclient.WithCredentials
	WithExpectedDirectory = fsclient.WithExpectedDirectory
	WithProvisionalSize   = fsclient.WithProvisionalSize
	Dial                  = fsclient.Dial
)
