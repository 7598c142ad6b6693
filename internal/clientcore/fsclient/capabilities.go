package fsclient

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
)

// IDRange is Count user or group IDs from First on.
type IDRange = capability.IDRange

// WithCapabilities adds the capabilities that a process has in a Linux user namespace to the credentials
// of ctx. mask is its effective set. The capabilities apply only to files whose owner is in
// users and whose group is in groups, which have at most 340 ranges each.
func (c *Client) WithCapabilities(ctx context.Context, mask uint64, users, groups []IDRange) context.Context {
	credential := *c.getCredential(ctx)
	credential.Capabilities = &capability.Set{Mask: capability.Mask(mask) & capability.All, Users: slices.Clone(users), Groups: slices.Clone(groups)}
	return context.WithValue(ctx, credentialKey{}, &credential)
}
