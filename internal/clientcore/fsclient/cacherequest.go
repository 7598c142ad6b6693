package fsclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/leasecache"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxNameListingSize bounds the listing that follows the first create in a directory, in bytes.
const maxNameListingSize = 8 << 10

var (
	directoryAccessArgs = &nfs4.AccessArgs{Access: nfs4.AccessRead | nfs4.AccessLookup}
	nameListingArgs     = &nfs4.ReadDirArgs{DirectoryCount: maxNameListingSize, MaxCount: maxNameListingSize}
)

// callSession is Session.Call for a request about names or attributes. It renews the cache's lease,
// and caches the results. A request that bypasses it is correct too, but if it changes a cached
// record, its reply waits for a callback.
func (c *Client) callSession(ctx context.Context, request nfs4client.Request) error {
	if c.cache == nil {
		return c.session.Call(ctx, request)
	}
	extended := c.cache.extendRequest(&request)
	err := c.session.Call(ctx, request)
	if !nfs4client.IsAbandoned(err) && extended.hasChangeSucceeded {
		// The refresh can fail, as when another client has removed the directory since.
		return nil
	}
	return err
}

// extendRequest makes request run through the returned cacheRequest.
func (m *metadataCache) extendRequest(request *nfs4client.Request) *cacheRequest {
	extended := &cacheRequest{cache: m, inner: *request, caller: cmp.Or(request.Credential, m.client.credential)}
	request.Build = extended.buildCompound
	request.Apply = extended.applyReply
	return extended
}

// cacheRequest adds two RENEW_CACHE operations to a request. The first makes the server watch what
// the operations between them read, and the second reports which of that is unfit for the cache.
// They enclose a request that only reads. After a change they enclose a refresh of its directories,
// which the next path walk needs.
type cacheRequest struct {
	cache  *metadataCache
	inner  nfs4client.Request
	caller *rpc.Credential
	// isFileUpdate means that inner starts with a fileUpdate, which the renewals must follow.
	isFileUpdate bool

	renewal     leasecache.Renewal
	args        nfs4.RenewCacheArgs
	first, last nfs4.RenewCacheResult
	// firstIndex is the index of the first RENEW_CACHE.
	firstIndex         int
	changes            []directoryChange
	hasChangeSucceeded bool
}

// directoryChange is an operation that changes the entries of a directory.
type directoryChange struct {
	// directory is empty if the compound reaches it by name.
	directory Handle
	args      nfs4.Args
	addedName string
	info      *nfs4.ChangeInfo
}

func listDirectoryChanges(operations []nfs4.Operation) (changes []directoryChange) {
	var current, saved Handle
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
		case *nfs4.OpenArgs:
			if args.Create {
				changes = append(changes, directoryChange{current, args, args.Name, &operation.Result.(*nfs4.OpenResult).ChangeInfo})
			}
			current = ""
		case *nfs4.CreateArgs:
			changes = append(changes, directoryChange{current, args, args.Name, &operation.Result.(*nfs4.CreateResult).ChangeInfo})
			current = ""
		case *nfs4.LinkArgs:
			changes = append(changes, directoryChange{current, args, args.Name, &operation.Result.(*nfs4.LinkResult).ChangeInfo})
		case *nfs4.RemoveArgs:
			changes = append(changes, directoryChange{current, args, "", &operation.Result.(*nfs4.RemoveResult).ChangeInfo})
		case *nfs4.RenameArgs:
			result := operation.Result.(*nfs4.RenameResult)
			changes = append(changes, directoryChange{current, args, args.NewName, &result.Target})
			// A target that is reached by name may be the source directory too.
			if saved != current && current != "" {
				changes = append(changes, directoryChange{saved, args, "", &result.Source})
			}
		}
	}
	return changes
}

func isSetAttr(operation nfs4.Operation) bool { return operation.Args.Opcode() == nfs4.OpSetAttr }

func (r *cacheRequest) buildCompound(compound *nfs4client.Compound) {
	r.firstIndex = len(compound.Operations)
	r.inner.Build(compound)
	r.changes = listDirectoryChanges(compound.Operations)

	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.beginRenewal()
	if lastIndex := len(compound.Operations) - 1; len(r.changes) > 0 || r.isFileUpdate && !slices.ContainsFunc(compound.Operations, isSetAttr) {
		r.firstIndex = lastIndex + 1
	} else if index := slices.IndexFunc(compound.Operations, isSetAttr); index >= 0 {
		// A watch from before the SETATTR would be invalidated by it, and the new attributes not be cached.
		r.firstIndex = index + 1
	} else if compound.Operations[lastIndex].Args.Opcode() == nfs4.OpReadDir {
		// A page is part of the record of its directory's attributes.
		compound.Operations = slices.Insert(compound.Operations, lastIndex, nfs4.Operation{Args: getAttributesArgs, Result: new(nfs4.GetAttrResult)})
	}
	compound.Operations = slices.Insert(compound.Operations, r.firstIndex, nfs4.Operation{Args: &r.args, Result: &r.first})
	for _, change := range r.changes {
		if change.directory != "" {
			r.appendRefresh(compound, change)
		}
	}
	r.appendLastRenewal(compound)
}

// beginRenewal requires the cache's mutex.
func (r *cacheRequest) beginRenewal() {
	now := time.Now()
	r.renewal = r.cache.records.BeginRenewal(now)
	r.args.Applied = r.renewal.Applied
	r.cache.nextRenewalTime = now.Add(renewalDelayAfterRequest)
}

func (r *cacheRequest) appendLastRenewal(compound *nfs4client.Compound) {
	if len(compound.Operations) > r.firstIndex+1 {
		compound.Add(&r.args, &r.last)
	}
}

// appendRefresh requires the cache's mutex.
func (r *cacheRequest) appendRefresh(compound *nfs4client.Compound, change directoryChange) {
	location{base: change.directory}.appendTo(compound)
	compound.Add(getAttributesArgs, new(nfs4.GetAttrResult))
	// After any other change than an OPEN, READDIR would rule out the replay by a restarted server.
	directory := r.cache.getDirectory(change.directory)
	if change.args.Opcode() == nfs4.OpOpen && directory != nil && directory.names == nil {
		directory.names = newNameSet(0)
		compound.Add(nameListingArgs, new(nfs4.ReadDirResult))
	}
	if change.addedName != "" {
		appendLookup(compound, change.addedName)
		compound.Add(getAttributesArgs, new(nfs4.GetAttrResult))
	}
	if args, isCreate := change.args.(*nfs4.CreateArgs); isCreate && args.Type == nfs4.TypeDirectory {
		compound.Add(directoryAccessArgs, new(nfs4.AccessResult))
	}
}

// applyReply updates the cache before the caller sees the reply. The server relies on that when it
// does not wait for the acknowledgment of the invalidations that the reply carries.
func (r *cacheRequest) applyReply(compound *nfs4client.Compound) {
	r.hasChangeSucceeded = len(r.changes) > 0 && compound.SuccessCount >= r.firstIndex
	if compound.SuccessCount > r.firstIndex {
		r.updateCache(compound)
	}
	if r.inner.Apply != nil {
		r.inner.Apply(compound)
	}
}

func (r *cacheRequest) updateCache(compound *nfs4client.Compound) {
	m := r.cache
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextRenewalTime = time.Now().Add(renewalDelayAfterReply)
	isWatched := m.records.ApplyRenewal(r.renewal, r.first.Invalidations)
	if kernel := m.client.getKernelCache(); kernel != nil {
		kernel.ExtendLease(m.records.GetLeaseAge(time.Now()))
	}
	fill := cacheFill{metadataCache: m, caller: r.caller, watchStart: r.first.Invalidations.End}
	if compound.Status == nfs4.OK && m.records.ApplyRenewal(r.renewal, r.last.Invalidations) {
		fill.isComplete = true
		fill.unwatchedFiles = r.last.UnwatchedFiles
	}
	for _, change := range r.changes {
		if directory := m.getDirectory(change.directory); directory != nil && directory.names != nil {
			directory.names.applyChange(*change.info, change.addedName)
			m.putDirectory(directory)
		}
	}
	if isWatched {
		fill.addResults(compound, r.firstIndex+1)
	}
}
