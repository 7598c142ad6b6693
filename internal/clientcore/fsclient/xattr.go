package fsclient

import (
	"context"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Flags of SetXattr, with the values of setxattr(2).
const (
	XattrCreate  = int(nfs4.SetXattrCreate)
	XattrReplace = int(nfs4.SetXattrReplace)
)

// maxXattrSize is the Linux limit of a value, and of a list of names, in bytes.
const maxXattrSize = 64 << 10

// GetXattr returns the value of an extended attribute, or ENODATA. Names are in
// the user namespace and carry no "user." prefix.
func (c *Client) GetXattr(ctx context.Context, handle Handle, name string) ([]byte, error) {
	var result nfs4.GetXattrResult
	if err := c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: &nfs4.GetXattrArgs{Name: name}, Result: &result}); err != nil {
		return nil, err
	}
	return result.Value, nil
}

// SetXattr sets an extended attribute. flags is 0, XattrCreate or XattrReplace.
func (c *Client) SetXattr(ctx context.Context, handle Handle, name string, value []byte, flags int) error {
	switch {
	case flags < 0 || flags > XattrReplace:
		return syscall.EINVAL
	case len(value) > maxXattrSize:
		return syscall.E2BIG
	}
	// The request can outlive ctx, so it needs its own copy of value.
	args := &nfs4.SetXattrArgs{Mode: nfs4.SetXattrMode(flags), Name: name, Value: slices.Clone(value)}
	return c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: args, Result: &nfs4.SetXattrResult{}})
}

// ListXattrs returns the names of a node's extended attributes.
func (c *Client) ListXattrs(ctx context.Context, handle Handle) ([]string, error) {
	var names []string
	for cookie := uint64(0); ; {
		var result nfs4.ListXattrsResult
		args := &nfs4.ListXattrsArgs{Cookie: cookie, MaxCount: maxXattrSize}
		if err := c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: args, Result: &result}); err != nil {
			return nil, err
		}
		names, cookie = append(names, result.Names...), result.Cookie
		if result.EOF {
			return names, nil
		}
	}
}

// RemoveXattr removes an extended attribute.
func (c *Client) RemoveXattr(ctx context.Context, handle Handle, name string) error {
	return c.callAt(ctx, location{base: handle}, nfs4.Operation{Args: &nfs4.RemoveXattrArgs{Name: name}, Result: &nfs4.RemoveXattrResult{}})
}
