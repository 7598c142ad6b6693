package fsclient

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

type provisionalSizeKey struct{}

// WithProvisionalSize returns a context in which Lookup does not wait for a Linux NFS host's unfinished writes.
// The size and the change attribute of such a file may then lack them, and are not cached.
func WithProvisionalSize(ctx context.Context) context.Context {
	return context.WithValue(ctx, provisionalSizeKey{}, true)
}

// selectAttributesArgs returns the GETATTR that describes a node under ctx.
func selectAttributesArgs(ctx context.Context) *nfs4.GetAttrArgs {
	if ctx.Value(provisionalSizeKey{}) == nil {
		return getAttributesArgs
	}
	args := *getAttributesArgs
	args.Mask.Set(nfs4.AttrProvisionalSize)
	return &args
}

// getListingMask returns the attributes of a directory entry.
func getListingMask() nfs4.Bitmap {
	mask := getAttributesArgs.Mask
	mask.Set(nfs4.AttrHasUnfinishedWrites)
	return mask
}

// IsProvisional reports whether the size and the mtime of a directory entry may be outdated, because a listing waits for no data server.
func IsProvisional(listed *Attributes) bool { return listed.hasUnfinishedWrites }
