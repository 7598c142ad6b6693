package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fileCursor is the current or the saved filehandle of a compound, with its
// stateid (RFC 8881 section 16.2.3.1). The zero value has neither.
type fileCursor struct {
	file    object.FileID
	isSet   bool
	stateID nfs4.StateID
	// named is the inode as it was when the compound reached it by a name, or nil.
	named *namespace.Inode
	// location is the entry by which a LOOKUP reached the file, or zero.
	location namespace.Location
	// isWritten follows a layout commit, or a write grant without an OPEN. A GETATTR then serves
	// the file's writer and precedes no open or lock, so it waits for no other host's flush.
	isWritten bool
	openCause openCause
}

// openCause says why the client has sent the OPEN that made a file the current one.
type openCause int

const (
	// openedOtherwise stands for no OPEN, and for one with which a client restores its state by itself.
	openedOtherwise openCause = iota
	// openedByCreation is a program's call that has created the file.
	openedByCreation
	// openedByCall is any other call of a program.
	openedByCall
	// openedOnRequest is the state recovery that openstate.Table.RequestReopen has caused.
	openedOnRequest
)

func (f *fileCursor) getFile() (object.FileID, error) {
	if !f.isSet {
		return 0, nfs4.ErrNoFileHandle
	}
	return f.file, nil
}

func (c *compound) getCurrentFile() (object.FileID, error) { return c.current.getFile() }

func (c *compound) getSavedFile() (object.FileID, error) { return c.saved.getFile() }

// setCurrentFile also clears the current stateid.
func (c *compound) setCurrentFile(file object.FileID) {
	c.current = fileCursor{file: file, isSet: true}
}

// setCurrentNamedFile makes the result of a lookup or a creation the current file.
func (c *compound) setCurrentNamedFile(inode *namespace.Inode) {
	c.current = fileCursor{file: inode.ID, isSet: true, named: inode}
}

// explainStaleName converts the error of an operation on a file that was removed
// after the compound looked it up. The client used a name, not a stale handle.
func (c *compound) explainStaleName(opcode nfs4.Opcode, status nfs4.Status) nfs4.Status {
	usesSavedFile := opcode == nfs4.OpRename || opcode == nfs4.OpRenameExclusive || opcode == nfs4.OpLink
	if status == nfs4.ErrStale && opcode != nfs4.OpPutFH && (c.current.named != nil || usesSavedFile && c.saved.named != nil) {
		return nfs4.ErrNoEnt
	}
	return status
}

func (c *compound) clearCurrentFile() { c.current = fileCursor{} }

func (c *compound) saveCurrentFile() error {
	_, err := c.getCurrentFile()
	if err == nil {
		c.saved = c.current
	}
	return err
}

func (c *compound) restoreSavedFile() error {
	_, err := c.getSavedFile()
	if err == nil {
		c.current = c.saved
	}
	return err
}

// getCurrentRegularFile returns the current file if it is a regular file.
func (c *compound) getCurrentRegularFile() (namespace.Inode, error) {
	inode, err := c.getCurrentInode()
	if err != nil {
		return inode, err
	}
	return inode, checkRegularFile(&inode)
}

func checkRegularFile(inode *namespace.Inode) error {
	switch inode.Type {
	case namespace.TypeRegular:
		return nil
	case namespace.TypeDirectory:
		return nfs4.ErrIsDir
	case namespace.TypeSymlink:
		return nfs4.ErrSymlink
	}
	return nfs4.ErrWrongType
}

// resolveStateID replaces the current-stateid placeholder. Without a current
// stateid it returns one that every operation rejects.
func (c *compound) resolveStateID(stateID nfs4.StateID) nfs4.StateID {
	switch {
	case stateID != nfs4.CurrentStateID:
		return stateID
	case c.current.stateID == nfs4.AnonymousStateID:
		return nfs4.InvalidStateID
	}
	return c.current.stateID
}

// resolveLatestStateID is resolveStateID for the operations that ignore the
// sequence number of the current stateid (RFC 8881 section 8.2.3).
func (c *compound) resolveLatestStateID(stateID nfs4.StateID) nfs4.StateID {
	if stateID == nfs4.CurrentStateID && c.current.stateID != nfs4.AnonymousStateID {
		return nfs4.StateID{Other: c.current.stateID.Other}
	}
	return c.resolveStateID(stateID)
}
