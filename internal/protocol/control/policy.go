package control

import (
	"context"
	"fmt"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxPolicyChunkSize limits PolicyChunk.Data.
const MaxPolicyChunkSize = maxRequestSize / 2

// AccessPolicy holds the export rules and host certificates of the MDS. A DS stores it without interpreting it.
type AccessPolicy struct {
	// Version increases with each change. Zero means that there is no policy.
	Version uint64
	Content []byte
}

// CodeXDR implements xdr.Value.
func (v *AccessPolicy) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Version)
	xdr.Opaque(c, &v.Content, math.MaxInt32)
}

// GetChunk returns the chunk at offset, which is empty beyond the end of the content.
func (v *AccessPolicy) GetChunk(header Header, offset uint64) PolicyChunk {
	rest := v.Content[min(offset, uint64(len(v.Content))):]
	return PolicyChunk{Header: header, Version: v.Version, Offset: offset, Data: rest[:min(len(rest), MaxPolicyChunkSize)], IsLast: len(rest) <= MaxPolicyChunkSize}
}

// AppendChunk starts a new policy at offset zero, and otherwise requires the next chunk of the same version.
func (v *AccessPolicy) AppendChunk(chunk PolicyChunk) error {
	if chunk.Offset == 0 {
		*v = AccessPolicy{Version: chunk.Version}
	}
	if chunk.Version != v.Version || chunk.Offset != uint64(len(v.Content)) {
		return fmt.Errorf("%w: policy chunk of version %d at offset %d, expected version %d at offset %d",
			rpc.ErrMalformed, chunk.Version, chunk.Offset, v.Version, len(v.Content))
	}
	v.Content = append(v.Content, chunk.Data...)
	return nil
}

// PolicyChunk is a part of an AccessPolicy. The request for one has only Header and Offset.
type PolicyChunk struct {
	Header          Header
	Version, Offset uint64
	Data            []byte
	IsLast          bool
}

// CodeXDR implements xdr.Value.
func (v *PolicyChunk) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.Uint64(c, &v.Version)
	xdr.Uint64(c, &v.Offset)
	xdr.Opaque(c, &v.Data, MaxPolicyChunkSize)
	xdr.Bool(c, &v.IsLast)
}

// SavePolicy makes policy durable, unless the DS has that version or a later one. Concurrent calls can fail.
func (c *Client) SavePolicy(ctx context.Context, header Header, policy AccessPolicy) error {
	for offset := uint64(0); ; offset += MaxPolicyChunkSize {
		chunk := policy.GetChunk(header, offset)
		if err := c.sendCall(ctx, procedureSavePolicyChunk, &chunk, nil, nil); err != nil || chunk.IsLast {
			return err
		}
	}
}

// ReadPolicy returns the policy that the DS has saved.
func (c *Client) ReadPolicy(ctx context.Context, header Header) (policy AccessPolicy, err error) {
	for {
		chunk, err := callProcedure[PolicyChunk](ctx, c, procedureReadPolicyChunk, &PolicyChunk{Header: header, Offset: uint64(len(policy.Content))}, nil)
		if err == nil {
			err = policy.AppendChunk(chunk)
		}
		if err != nil || chunk.IsLast {
			return policy, err
		}
	}
}
