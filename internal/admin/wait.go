package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const pollInterval = 20 * time.Millisecond

// WaitForStatus polls the status, through MDS restarts too, until check returns
// nil. If ctx ends first, the error includes the last error from check.
func (c *Client) WaitForStatus(ctx context.Context, check func(Status) error) (Status, error) {
	var lastError error
	for {
		status, err := c.GetStatus(ctx)
		if err == nil {
			if err = check(status); err == nil {
				return status, nil
			}
		} else if !errors.Is(err, ErrUnavailable) {
			return Status{}, err
		}
		// A call that ctx interrupted says less than the previous result.
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if !contexttime.Sleep(ctx, pollInterval) {
			return status, fmt.Errorf("%w: %w", context.Cause(ctx), lastError)
		}
	}
}

// WaitUntilVerified returns once Status.IsVerified is true.
func (c *Client) WaitUntilVerified(ctx context.Context) (Status, error) {
	return c.WaitForStatus(ctx, checkVerified)
}

// WaitUntilSafe is WaitUntilVerified that also waits for every metadata member to
// catch up, and for the interrupted flushes of Linux hosts. Any one server may then stop.
func (c *Client) WaitUntilSafe(ctx context.Context) (Status, error) {
	return c.WaitForStatus(ctx, checkSafe)
}

func checkSafe(status Status) error {
	if err := checkVerified(status); err != nil {
		return err
	}
	for _, member := range status.Members {
		if !member.State.isCurrent() {
			return fmt.Errorf("metadata member %d is %s (%s)", member.ID, member.State, member.Name)
		}
	}
	if status.InterruptedFlushCount > 0 {
		return fmt.Errorf("%d files wait for the write-back of a Linux host", status.InterruptedFlushCount)
	}
	return nil
}

func checkVerified(status Status) error {
	if status.IsUnconfirmed {
		return fmt.Errorf("no client is served: %s", status.Health.FormatProblems())
	}
	if status.LacksLogWitnesses && status.IsVerified() {
		return fmt.Errorf("all changes wait: %s", status.Health.FormatProblems())
	}
	if status.IsVerified() {
		return nil
	}
	var reasons []string
	if status.Grace.IsActive {
		reasons = append(reasons, fmt.Sprintf("%d clients in grace", len(status.Grace.MissingClients)))
	}
	reasons = append(reasons, fmt.Sprintf("%d verifications and %d repairs pending",
		status.PendingVerificationCount, status.PendingRepairCount))
	if count := status.Repair.OfflineMirrorFileCount; count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d files have a mirror on an offline data server", count))
	}
	if len(status.BlockedRepairs) > 0 {
		blocked := status.BlockedRepairs[0]
		reasons = append(reasons, fmt.Sprintf("the repair of file %d (%q) is blocked: %s",
			blocked.File, blocked.Path, blocked.Reason))
	}
	return errors.New(strings.Join(reasons, "; "))
}
