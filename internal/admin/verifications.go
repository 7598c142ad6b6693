package admin

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	listVerificationsPath = "/v1/list-verifications"
	// VerificationPageLength is the most files that one ListVerifications returns.
	VerificationPageLength = 4096
)

// ListVerifications implements Backend.
func (c *Client) ListVerifications(ctx context.Context, after object.FileID) (files []object.FileID, err error) {
	err = c.call(ctx, listVerificationsPath, request{File: after}, &files)
	return files, err
}

// verificationWatch follows the verifications that were pending at its first poll. Writers keep adding others.
type verificationWatch struct {
	listPage  func(ctx context.Context, after object.FileID) ([]object.FileID, error)
	isStarted bool
	// remaining is in ascending order.
	remaining []object.FileID
}

// pollQueue reports whether each of those files has left the queue, which it may do for a repair or a new writer.
func (w *verificationWatch) pollQueue(ctx context.Context) (isFinished bool, _ error) {
	for after := object.FileID(0); !w.isStarted; {
		page, err := w.listPage(ctx, after)
		if err != nil {
			w.remaining = nil
			return false, err
		}
		w.remaining = append(w.remaining, page...)
		if w.isStarted = len(page) < VerificationPageLength; !w.isStarted {
			after = page[len(page)-1]
		}
	}
	if len(w.remaining) == 0 {
		return true, nil
	}
	page, err := w.listPage(ctx, w.remaining[0]-1)
	if err != nil {
		return false, err
	}
	w.remaining = slices.DeleteFunc(w.remaining, func(file object.FileID) bool {
		index, isPending := slices.BinarySearch(page, file)
		return !isPending && index < VerificationPageLength
	})
	return len(w.remaining) == 0, nil
}
