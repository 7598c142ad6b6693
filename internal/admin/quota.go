package admin

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	setQuotaPath   = "/v1/set-quota"
	listQuotasPath = "/v1/list-quotas"
)

// QuotaAmount is a usage or a limit. A limit of 0 is no limit.
type QuotaAmount struct {
	// Bytes is the total size of the regular files, whatever their mirror counts.
	Bytes uint64 `json:"bytes"`
	// FileCount includes directories and all other types.
	FileCount uint64 `json:"file_count"`
}

// QuotaUpdate changes the limits of a quota. A nil field keeps that limit, and 0 removes it.
type QuotaUpdate struct {
	Bytes     *uint64 `json:"bytes"`
	FileCount *uint64 `json:"file_count"`
}

// Quota is the limit and the usage of a directory tree.
type Quota struct {
	Directory object.FileID `json:"directory_id"`
	// Path is a byte string, because it can be invalid UTF-8.
	Path  []byte      `json:"path"`
	Limit QuotaAmount `json:"limit"`
	Usage QuotaAmount `json:"usage"`
	// IsCounting is true while Usage may be too low, after the quota's creation or a restart.
	IsCounting bool `json:"counting"`
}

type setQuotaRequest struct {
	Path  []byte       `json:"path"`
	Limit *QuotaUpdate `json:"limit"`
}

// SetQuota implements Backend.
func (c *Client) SetQuota(ctx context.Context, path string, limit *QuotaUpdate) error {
	return c.call(ctx, setQuotaPath, setQuotaRequest{Path: []byte(path), Limit: limit}, &emptyReply{})
}

// ListQuotas implements Backend.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	var quotas []Quota
	err := c.call(ctx, listQuotasPath, request{}, &quotas)
	return quotas, err
}
