package transfer

import (
	"context"
	"fmt"
)

// Action is what a copy would do to a target.
type Action string

// The actions. ActionUpdate changes only attributes.
const (
	ActionCopy   Action = "copy"
	ActionMkdir  Action = "mkdir"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
)

func (c *copier) reportPlan(action Action, target Location) {
	if c.options.IsDryRun && c.options.ReportPlan != nil {
		c.updateSummary(func(*Summary) { c.options.ReportPlan(action, target.Path) })
	}
}

// planFile is copyOrLinkFile for a dry run, and a target that is not newer.
func (c *copier) planFile(ctx context.Context, source, target entry) error {
	switch {
	case c.options.IsRecursive && isDeviceOrSocket(source.info.Mode()):
		return fmt.Errorf("cannot copy %s: it is a device or a socket", source.Path)
	case !c.isCurrent(source, target):
		c.reportPlan(ActionCopy, target.Location)
		c.updateSummary(func(summary *Summary) {
			if summary.FileCount++; source.info.Mode().IsRegular() {
				summary.ByteCount += uint64(source.info.Size())
			}
		})
		return nil
	case c.needsAttributes(ctx, source, target):
		c.reportPlan(ActionUpdate, target.Location)
	}
	c.recordSkip(source, &c.summary.CurrentCount)
	return nil
}
