package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const pollInterval = 20 * time.Millisecond

// WaitForStatus polls the status, through MDS restarts too, until check returns
// nil. If ctx ends first, the error includes the last error from check.
func (c *Client) WaitForStatus(ctx context.Context, check func(Status) error) (Status, error) {
	return pollStatus(ctx, c.GetStatus, check)
}

// WaitForDiagnosticStatus is WaitForStatus with the results of GetDiagnosticStatus.
func (c *Client) WaitForDiagnosticStatus(ctx context.Context, check func(Status) error) (Status, error) {
	return pollStatus(ctx, c.GetDiagnosticStatus, check)
}

func pollStatus(ctx context.Context, getStatus func(context.Context) (Status, error), check func(Status) error) (Status, error) {
	var lastError error
	for {
		status, err := getStatus(ctx)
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
// It does not wait for the verifications that writers add once everything else is done.
func (c *Client) WaitUntilSafe(ctx context.Context) (Status, error) {
	return c.WaitForStatus(ctx, newSafetyCheck(ctx, c.ListVerifications))
}

// newSafetyCheck returns the check of WaitUntilSafe.
func newSafetyCheck(ctx context.Context, listPage func(context.Context, object.FileID) ([]object.FileID, error)) func(Status) error {
	watch, isWatchFinished := verificationWatch{listPage: listPage}, false
	return func(status Status) error {
		otherWork := status
		otherWork.PendingVerificationCount = 0
		err := checkSafe(status)
		switch {
		case checkSafe(otherWork) != nil:
			watch, isWatchFinished = verificationWatch{listPage: listPage}, false // The end of grace adds verifications.
		case err == nil || isWatchFinished:
			return nil // status has followed the verifications, so it would show a repair that one has caused.
		default:
			// After a failure, as with an MDS of the previous release, only an empty queue ends the wait.
			isWatchFinished, _ = watch.pollQueue(ctx)
		}
		return err
	}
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
