package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// emptyXattrListSize is the encoded size of a LISTXATTRS result without names.
const emptyXattrListSize = 16

func (c *compound) executeGetXattr(args *nfs4.GetXattrArgs) (*nfs4.GetXattrResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	value, err := c.namespace.GetXattr(c.credentials, file, args.Name)
	if err != nil {
		return nil, err
	}
	return &nfs4.GetXattrResult{Value: value}, nil
}

// executeListXattrs uses the index of the next name as the cookie.
func (c *compound) executeListXattrs(args *nfs4.ListXattrsArgs) (*nfs4.ListXattrsResult, error) {
	file, err := c.getCurrentFile()
	if err != nil {
		return nil, err
	}
	names, err := c.namespace.ListXattrs(file)
	if err != nil {
		return nil, err
	}
	names = names[min(args.Cookie, uint64(len(names))):]
	maxCount, overflowStatus := c.limitResultSize(args.MaxCount)
	space, nameCount := maxCount-emptyXattrListSize, 0
	for _, name := range names {
		const lengthSize, alignmentMask = 4, 3
		if space -= lengthSize + (len(name)+alignmentMask)&^alignmentMask; space < 0 {
			break
		}
		nameCount++
	}
	if space < 0 && nameCount == 0 {
		return nil, overflowStatus
	}
	return &nfs4.ListXattrsResult{
		Cookie: args.Cookie + uint64(nameCount), Names: names[:nameCount], EOF: nameCount == len(names),
	}, nil
}

func (c *compound) executeSetXattr(args *nfs4.SetXattrArgs) (*nfs4.SetXattrResult, error) {
	change, err := c.changeXattr(func(file object.FileID) (namespace.ChangeInfo, error) {
		mode := namespace.XattrMode(args.Mode)
		return c.namespace.SetXattr(c.credentials, file, args.Name, args.Value, mode, c.addReplayRecord)
	})
	return &nfs4.SetXattrResult{ChangeInfo: change}, err
}

func (c *compound) executeRemoveXattr(args *nfs4.RemoveXattrArgs) (*nfs4.RemoveXattrResult, error) {
	change, err := c.changeXattr(func(file object.FileID) (namespace.ChangeInfo, error) {
		return c.namespace.RemoveXattr(c.credentials, file, args.Name, c.addReplayRecord)
	})
	return &nfs4.RemoveXattrResult{ChangeInfo: change}, err
}

// changeXattr applies change to the current file, unless the request is a replay. The change
// information is zero if the client must not learn the file's change attribute.
func (c *compound) changeXattr(change func(object.FileID) (namespace.ChangeInfo, error)) (nfs4.ChangeInfo, error) {
	inode, err := c.getCurrentInode()
	if err != nil {
		return nfs4.ChangeInfo{}, err
	}
	var info nfs4.ChangeInfo
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		info = c.getReplayedChangeInfo(inode.ID)
	} else {
		result, err := change(inode.ID)
		if err != nil {
			return nfs4.ChangeInfo{}, err
		}
		info = toChangeInfo(result)
	}
	if c.checkContentAccess(&inode) != nil {
		return nfs4.ChangeInfo{}, nil
	}
	if c.isCachedByLinux(&inode) {
		return info, c.incrementChange(inode.ID)
	}
	return info, nil
}
