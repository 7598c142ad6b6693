package openstate

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// IsOpen reports whether any client has a file open.
func (t *Table) IsOpen(id object.FileID) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	return f.collectAccess(func(*holder, *open) bool { return true }) != 0
}
