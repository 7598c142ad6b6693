package client

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxNameListingSize bounds the listing that follows the first create in a directory, in bytes.
const maxNameListingSize = 8 << 10

// callSession is Session.Call for every request that can change a directory. It
// keeps the directory cache equal to the server's state.
func (c *Client) callSession(ctx context.Context, request nfs4client.Request) error {
	if c.directories == nil {
		return c.session.Call(ctx, request)
	}
	var changed []subject
	var change nfs4.Operation
	build := request.Build
	request.Build = func(compound *nfs4client.Compound) {
		build(compound)
		changed, change = findChange(compound.Operations)
		c.directories.adjustChangeCounts(changed, 1)
	}
	request.Finish = func(compound *nfs4client.Compound) {
		if len(changed) > 0 {
			info, addedName := describeChange(compound, change)
			c.directories.applyChange(changed, info, addedName)
		}
		c.directories.adjustChangeCounts(changed, -1)
	}
	return c.session.Call(ctx, request)
}

// findChange returns the operation that can change a directory, if there is one.
// A change of a directory that the compound reaches by name has the wildcard subject.
func findChange(operations []nfs4.Operation) (changed []subject, change nfs4.Operation) {
	var current, saved Handle
	makeSubject := func(isSaved bool, name string) subject {
		directory := current
		if isSaved {
			directory = saved
		}
		if directory == "" {
			return subject{}
		}
		return subject{directory, name}
	}
	for _, operation := range operations {
		switch args := operation.Args.(type) {
		case *nfs4.PutFHArgs:
			current = Handle(args.FileHandle)
		case *nfs4.SaveFHArgs:
			saved = current
		case *nfs4.RestoreFHArgs:
			current = saved
		case *nfs4.LookupArgs, *nfs4.LookupParentArgs:
			current = ""
		default:
			if changed = nfs4.AppendChangedSubjects(nil, args, makeSubject); len(changed) > 0 {
				return changed, operation
			}
		}
	}
	return nil, nfs4.Operation{}
}

// describeChange returns a zero info unless change has changed the entries of one directory.
func describeChange(compound *nfs4client.Compound, change nfs4.Operation) (info nfs4.ChangeInfo, addedName string) {
	if !compound.HasSucceeded(change.Args.Opcode()) {
		return nfs4.ChangeInfo{}, ""
	}
	switch result := change.Result.(type) {
	case *nfs4.OpenResult:
		info, addedName = result.ChangeInfo, change.Args.(*nfs4.OpenArgs).Name
	case *nfs4.CreateResult:
		info, addedName = result.ChangeInfo, change.Args.(*nfs4.CreateArgs).Name
	case *nfs4.LinkResult:
		info, addedName = result.ChangeInfo, change.Args.(*nfs4.LinkArgs).Name
	case *nfs4.RemoveResult:
		info = result.ChangeInfo
	case *nfs4.RenameResult:
		if result.Source == result.Target {
			info, addedName = result.Target, change.Args.(*nfs4.RenameArgs).NewName
		}
	}
	if info.Before == info.After {
		// An OPEN that repeats an interrupted create reports no change.
		return nfs4.ChangeInfo{}, ""
	}
	return info, addedName
}

// isCacheableName excludes the names that the server would refuse or treat specially.
func isCacheableName(name string) bool {
	return name != "" && !isDotName(name) && len(name) <= syscall.NAME_MAX && !strings.ContainsAny(name, "/\x00")
}

// lookupWithCache asks for delegations from the second lookup of a subdirectory on.
func (c *Client) lookupWithCache(ctx context.Context, key subject) (attributes Attributes, err error) {
	cached := c.directories.findEntry(key, c.getCredential(ctx))
	switch {
	case cached.isCurrent && cached.child == "":
		return Attributes{}, translateError(nfs4.ErrNoEnt)
	case cached.isCurrent:
		return cached.attributes, nil
	case cached.child == "":
		attributes, err = c.lookup(ctx, location{base: key.directory}, key.name)
	default:
		attributes, err = c.lookupAndDelegate(ctx, key, cached.child)
	}
	if attributes.IsDir() {
		c.directories.noteChild(key, attributes.Handle)
	} else if cached.child != "" {
		c.directories.noteChild(key, "")
	}
	return attributes, err
}

func (c *Client) lookupAndDelegate(ctx context.Context, key subject, expectedChild Handle) (Attributes, error) {
	var permissionsRequest, entryRequest, childRequest delegationRequest
	attributes, err := c.callForAttributes(ctx, func(compound *nfs4client.Compound) {
		location{base: key.directory}.appendTo(compound)
		compound.Add(c.directories.prepareRequest(&permissionsRequest, key.getPermissionsSubject()))
		compound.Add(c.directories.prepareRequest(&entryRequest, key))
		appendLookup(compound, key.name)
		compound.Add(c.directories.prepareRequest(&childRequest, subject{directory: expectedChild}))
	})
	if errors.Is(err, errDeletedAfterRequest) {
		return c.lookup(ctx, location{base: key.directory}, key.name)
	}
	if err == nil && attributes.Handle == expectedChild {
		// The attributes come first, because a rename may have outdated the cached ones.
		c.directories.installAttributes(&childRequest, &attributes)
		c.directories.installEntry(&entryRequest, expectedChild)
		c.directories.installCaller(&permissionsRequest, c.getCredential(ctx))
	}
	return attributes, err
}

// parentRefresh ends the compound of a create. It caches the directory's new
// attributes, and its names, so that the next create needs no lookup.
type parentRefresh struct {
	delegation delegationRequest
	attributes nfs4.GetAttrResult
	listing    nfs4.ReadDirResult
	// endIndex is the index after the GETATTR, or 0.
	endIndex int
}

func (r *parentRefresh) appendTo(compound *nfs4client.Compound, cache *directoryCache, parent Handle) {
	location{base: parent}.appendTo(compound)
	compound.Add(cache.prepareRequest(&r.delegation, subject{directory: parent}))
	compound.Add(getAttributesArgs, &r.attributes)
	r.endIndex = len(compound.Operations)
	if cache.claimListing(&r.delegation) {
		compound.Add(&nfs4.ReadDirArgs{DirectoryCount: maxNameListingSize, MaxCount: maxNameListingSize}, &r.listing)
	}
}

func (r *parentRefresh) apply(compound *nfs4client.Compound, cache *directoryCache, caller *rpc.Credential) {
	if r.endIndex == 0 || compound.SuccessCount < r.endIndex {
		return
	}
	attributes := decodeAttributes(&r.attributes.Attributes)
	cache.installAttributes(&r.delegation, &attributes)
	if compound.HasSucceeded(nfs4.OpReadDir) && r.listing.EOF {
		cache.installNames(&r.delegation, attributes.Change, r.listing.Entries, caller)
	}
}
