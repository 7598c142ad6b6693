package fsclient

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// errDeletedAfterRequest means that a request succeeded, and that its file was deleted before the
// client had valid attributes.
var errDeletedAfterRequest = fmt.Errorf("file was deleted after the request succeeded: %w", syscall.ESTALE)

// Root returns the handle of the root directory.
func (c *Client) Root() Handle { return c.root }

// Lookup returns the attributes of the entry name in parent. name may be "." or "..".
func (c *Client) Lookup(ctx context.Context, parent Handle, name string) (Attributes, error) {
	caller := c.getCredential(ctx)
	findEntry := func() (Attributes, bool) { return c.cache.findEntry(parent, name, caller) }
	attributes, isCached, err := c.findAndMerge(ctx, findEntry)
	if !isCached && c.cache.prefetchListing(ctx, parent, name) {
		attributes, isCached, err = c.findAndMerge(ctx, findEntry)
	}
	switch {
	case !isCached:
		return c.lookup(ctx, location{base: parent}, name)
	case attributes.Handle == "":
		return Attributes{}, syscall.ENOENT
	}
	return attributes, err
}

// GetAttributes returns the current attributes of a node.
func (c *Client) GetAttributes(ctx context.Context, handle Handle) (Attributes, error) {
	attributes, isCached, err := c.findAndMerge(ctx, func() (Attributes, bool) { return c.cache.findAttributes(handle) })
	if !isCached {
		return c.fetchAttributes(ctx, handle)
	}
	return attributes, err
}

// findAndMerge returns the result of findCached, amended with the unsaved writes.
func (c *Client) findAndMerge(ctx context.Context, findCached func() (Attributes, bool)) (attributes Attributes, isCached bool, err error) {
	for {
		releaseClock := c.files.getReleaseClock()
		if attributes, isCached = findCached(); !isCached || !attributes.isRegular() {
			return attributes, isCached, nil
		}
		// After a commit and a close in between, neither the record nor the file's state has the writes.
		if err = c.mergeValidLog(ctx, &attributes); err != nil || !c.files.wasReleasedSince(attributes.Handle, releaseClock) {
			return attributes, true, err
		}
	}
}

// fetchAttributes is GetAttributes without the cache, so it also shows a change that has not returned yet.
func (c *Client) fetchAttributes(ctx context.Context, handle Handle) (Attributes, error) {
	return c.lookup(ctx, location{base: handle}, ".")
}

func (c *Client) lookup(ctx context.Context, parent location, name string) (Attributes, error) {
	if name == ".." && parent.base == c.root && len(parent.components) == 0 {
		name = "."
	}
	for {
		attributes, err := c.callForAttributes(ctx, func(compound *nfs4client.Compound) {
			parent.appendTo(compound)
			appendLookup(compound, name)
		})
		// After a deletion, name can refer to another file.
		if !errors.Is(err, errDeletedAfterRequest) {
			return attributes, err
		}
	}
}

// callForAttributes runs the operations that build appends, and returns the
// attributes of the resulting current filehandle as this client sees them. That can
// take a second request, and therefore fail with errDeletedAfterRequest.
func (c *Client) callForAttributes(ctx context.Context, build func(*nfs4client.Compound)) (Attributes, error) {
	for isRepeated := false; ; isRepeated = true {
		var reply struct {
			handle     nfs4.GetFHResult
			attributes nfs4.GetAttrResult
			isComplete bool
		}
		releaseClock := c.files.getReleaseClock()
		err := c.callSession(ctx, nfs4client.Request{
			Credential: c.getCredential(ctx),
			Build: func(compound *nfs4client.Compound) {
				build(compound)
				compound.Add(&nfs4.GetFHArgs{}, &reply.handle)
				compound.Add(selectAttributesArgs(ctx), &reply.attributes)
			},
			Apply: func(compound *nfs4client.Compound) { reply.isComplete = compound.HasSucceeded(nfs4.OpGetFH) },
		})
		if isRepeated && nfs4.ToStatus(err) == nfs4.ErrStale {
			return Attributes{}, errDeletedAfterRequest
		}
		// After a change, Call leaves a delayed GETATTR to its caller.
		isDelayed := nfs4client.IsTemporary(err) && reply.isComplete
		if err != nil && !isDelayed {
			return Attributes{}, translateError(err)
		}
		handle := Handle(reply.handle.FileHandle)
		if !isDelayed {
			attributes := decodeAttributes(&reply.attributes.Attributes)
			if err := c.mergeValidLog(ctx, &attributes); err != nil {
				return Attributes{}, err
			}
			// If a close overtook the reply, the reply may lack writes that are no longer retained.
			if isRepeated || !attributes.isRegular() || !c.files.wasReleasedSince(handle, releaseClock) {
				return attributes, nil
			}
		}
		build = location{base: handle}.appendTo
	}
}

// mergeOpenFile reconciles attributes with the client's state of that file, if it is open.
func (c *Client) mergeOpenFile(attributes *Attributes) {
	if state := c.files.find(attributes.Handle); state != nil {
		state.mutex.Lock()
		defer state.advanceAndUnlock()
		state.mergeAttributes(attributes)
	}
}

// mergeValidLog is mergeOpenFile, but waits if the attributes put the unsaved writes in doubt.
func (c *Client) mergeValidLog(ctx context.Context, attributes *Attributes) error {
	s := c.files.find(attributes.Handle)
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	reported := *attributes
	if s.mergeAttributes(attributes); !s.writes.isInDoubt {
		return nil
	}
	err := s.awaitValidLog(ctx)
	*attributes = reported
	s.mergeAttributes(attributes)
	return err
}

// CheckAccess returns EACCES unless the caller has all rights in mask, a
// combination of R_OK (4), W_OK (2) and X_OK (1).
func (c *Client) CheckAccess(ctx context.Context, handle Handle, mask uint32) error {
	// For each right, one of the bits must be granted: which applies depends on the node's type.
	bitsByRight := [...]uint32{nfs4.AccessExecute | nfs4.AccessLookup, nfs4.AccessModify, nfs4.AccessRead}
	var result nfs4.AccessResult
	args := &nfs4.AccessArgs{Access: bitsByRight[0] | bitsByRight[1] | bitsByRight[2]}
	if err := c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: args, Result: &result}); err != nil {
		return err
	}
	for index, bits := range bitsByRight {
		if mask&(1<<index) != 0 && result.Access&bits == 0 {
			return syscall.EACCES
		}
	}
	return nil
}

// FileSystemStatus describes the capacity of the store.
type FileSystemStatus struct {
	TotalBytes, FreeBytes, AvailableBytes uint64
	TotalFiles, FreeFiles                 uint64
	MaxNameLength                         uint32
}

// StatFS returns the capacity of the store.
func (c *Client) StatFS(ctx context.Context) (FileSystemStatus, error) {
	return c.StatFSHandle(ctx, c.root)
}

// StatFSHandle returns the capacity of the quota in which a file counts, or else that of the store.
func (c *Client) StatFSHandle(ctx context.Context, handle Handle) (FileSystemStatus, error) {
	var result nfs4.GetAttrResult
	args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(
		nfs4.AttrSpaceTotal, nfs4.AttrSpaceFree, nfs4.AttrSpaceAvailable,
		nfs4.AttrFilesTotal, nfs4.AttrFilesFree, nfs4.AttrMaxName,
	)}
	if err := c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: args, Result: &result}); err != nil {
		return FileSystemStatus{}, err
	}
	wire := &result.Attributes
	return FileSystemStatus{
		TotalBytes: wire.SpaceTotal, FreeBytes: wire.SpaceFree, AvailableBytes: wire.SpaceAvailable,
		TotalFiles: wire.FilesTotal, FreeFiles: wire.FilesFree, MaxNameLength: wire.MaxName,
	}, nil
}
