package nfs3

import "fmt"

// Status is an nfsstat3. Every value except OK is used as an error. The codes
// that NFSv4 also defines have the same numbers there.
type Status uint32

// Status codes.
const (
	OK             Status = 0
	ErrPerm        Status = 1
	ErrNoEnt       Status = 2
	ErrIO          Status = 5
	ErrNXIO        Status = 6
	ErrAccess      Status = 13
	ErrExist       Status = 17
	ErrXDev        Status = 18
	ErrNoDev       Status = 19
	ErrNotDir      Status = 20
	ErrIsDir       Status = 21
	ErrInval       Status = 22
	ErrFBig        Status = 27
	ErrNoSpc       Status = 28
	ErrROFS        Status = 30
	ErrMLink       Status = 31
	ErrNameTooLong Status = 63
	ErrNotEmpty    Status = 66
	ErrDQuot       Status = 69
	ErrStale       Status = 70
	ErrRemote      Status = 71
	ErrBadHandle   Status = 10001
	ErrNotSync     Status = 10002
	ErrBadCookie   Status = 10003
	ErrNotSupp     Status = 10004
	ErrTooSmall    Status = 10005
	ErrServerFault Status = 10006
	ErrBadType     Status = 10007
	ErrJukebox     Status = 10008
)

var nameByStatus = map[Status]string{
	OK:             "NFS3_OK",
	ErrPerm:        "NFS3ERR_PERM",
	ErrNoEnt:       "NFS3ERR_NOENT",
	ErrIO:          "NFS3ERR_IO",
	ErrNXIO:        "NFS3ERR_NXIO",
	ErrAccess:      "NFS3ERR_ACCES",
	ErrExist:       "NFS3ERR_EXIST",
	ErrXDev:        "NFS3ERR_XDEV",
	ErrNoDev:       "NFS3ERR_NODEV",
	ErrNotDir:      "NFS3ERR_NOTDIR",
	ErrIsDir:       "NFS3ERR_ISDIR",
	ErrInval:       "NFS3ERR_INVAL",
	ErrFBig:        "NFS3ERR_FBIG",
	ErrNoSpc:       "NFS3ERR_NOSPC",
	ErrROFS:        "NFS3ERR_ROFS",
	ErrMLink:       "NFS3ERR_MLINK",
	ErrNameTooLong: "NFS3ERR_NAMETOOLONG",
	ErrNotEmpty:    "NFS3ERR_NOTEMPTY",
	ErrDQuot:       "NFS3ERR_DQUOT",
	ErrStale:       "NFS3ERR_STALE",
	ErrRemote:      "NFS3ERR_REMOTE",
	ErrBadHandle:   "NFS3ERR_BADHANDLE",
	ErrNotSync:     "NFS3ERR_NOT_SYNC",
	ErrBadCookie:   "NFS3ERR_BAD_COOKIE",
	ErrNotSupp:     "NFS3ERR_NOTSUPP",
	ErrTooSmall:    "NFS3ERR_TOOSMALL",
	ErrServerFault: "NFS3ERR_SERVERFAULT",
	ErrBadType:     "NFS3ERR_BADTYPE",
	ErrJukebox:     "NFS3ERR_JUKEBOX",
}

// Error returns the name of the status in the RFC.
func (s Status) Error() string {
	if name, found := nameByStatus[s]; found {
		return name
	}
	return fmt.Sprintf("NFSv3 status %d", uint32(s))
}

// Err returns nil for OK, and s otherwise.
func (s Status) Err() error {
	if s == OK {
		return nil
	}
	return s
}
