package admin

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const getActivityPath = "/v1/get-activity"

// Activity holds the counters from which rates are derived, and the head of the repair queue.
type Activity struct {
	Term uint64 `json:"term"`
	// Latency counts the NFS compounds of Term.
	Latency     latency.Counts   `json:"latency"`
	DataServers []ServerActivity `json:"data_servers"`
	// RepairQueue lists the most urgent files first.
	RepairQueue []QueuedRepair `json:"repair_queue"`
}

// ServerActivity holds the counters of one run of a data server, as of Uptime.
type ServerActivity struct {
	Boot         object.BootID  `json:"boot_id,string"`
	Uptime       time.Duration  `json:"uptime_ns"`
	BytesRead    uint64         `json:"bytes_read"`
	BytesWritten uint64         `json:"bytes_written"`
	BytesCopied  uint64         `json:"bytes_copied"`
	Latency      latency.Counts `json:"latency"`
}

// QueuedRepair is a file that awaits repair.
type QueuedRepair struct {
	File object.FileID `json:"file_id"`
	// Path is a byte string, because it can be invalid UTF-8. It is empty if the file has no name.
	Path []byte `json:"path"`
	Size uint64 `json:"size"`
	// IsAtRisk means that the file has had at most one reachable complete mirror.
	IsAtRisk bool `json:"at_risk"`
}

// GetActivity implements Backend.
func (c *Client) GetActivity(ctx context.Context) (Activity, error) {
	var activity Activity
	err := c.call(ctx, getActivityPath, request{}, &activity)
	return activity, err
}
