package serverregistry

import (
	"context"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// TakeUsageReports returns one report for each server that is up. That of a server which fails is empty.
func (r *Registry) TakeUsageReports(ctx context.Context) []usage.Report {
	views := slices.DeleteFunc(r.ListViews(), func(view *View) bool { return view.connection == nil })
	reports := make([]usage.Report, len(views))
	var calls sync.WaitGroup
	for index, view := range views {
		calls.Go(func() { reports[index], _ = view.connection.TakeUsage(ctx, view.connection.header) })
	}
	calls.Wait()
	return reports
}
