package nfsserver

import (
	"fmt"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sillyrename"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// An unlink on Linux renames a file to a temporary name only if its cached inode lacks the flag that an OPEN reply with
// OPEN4_RESULT_PRESERVE_UNLINKED sets. With that flag, such a RENAME is the first half of a replacement. The second half
// never comes if the process is killed, so the original name must remain until then.

// recordFlaggedInode follows the creation of a regular file. Linux holds the lock of directory until it has set the flag,
// which excludes an unlink. It holds none for an OPEN by filehandle.
func (c *compound) recordFlaggedInode(directory, file object.FileID) {
	if c.profile.Has(clientstate.HonorsPreserveUnlinked) {
		c.nameHistory.RecordFlaggedInode(c.startTime, c.client, directory, file)
	}
}

// linkReplacedFile executes a RENAME from source to target as a link if it is the first half of a replacement.
// Unless isLinked, nothing has changed, and the caller executes the RENAME as usual.
func (c *compound) linkReplacedFile(source, target namespace.Location) (change nfs4.ChangeInfo, isLinked bool) {
	if source.Directory != target.Directory || !strings.HasPrefix(target.Name, sillyrename.Prefix) {
		return change, false
	}
	inode, err := c.namespace.Lookup(c.credentials, source.Directory, source.Name)
	// The temporary name is the prefix, the file's number and a counter.
	isReplacement := err == nil && strings.HasPrefix(target.Name, fmt.Sprintf("%s%016x", sillyrename.Prefix, uint64(inode.ID))) &&
		c.nameHistory.HasFlaggedInode(c.client, source.Directory, inode.ID)
	if !isReplacement || c.namespace.CheckUnlink(c.credentials, source.Directory, &inode) != nil {
		return change, false
	}
	linkChange, err := c.namespace.Link(c.credentials, inode.ID, target.Directory, target.Name, c.recordChange)
	if err != nil {
		return change, false
	}
	c.recordNewName(target)
	return toChangeInfo(linkChange), true
}
