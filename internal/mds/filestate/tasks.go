package filestate

import (
	"context"
	"time"
)

// Tasks runs the work on an entry that outlasts one hold of its lock.
type Tasks struct {
	ctx   context.Context
	table *Table
}

// NewTasks returns the Tasks of the term that ends with ctx.
func NewTasks(ctx context.Context, table *Table) Tasks { return Tasks{ctx, table} }

// SleepUnlocked unlocks entry for duration, and reports whether the term and the file still exist.
func (t Tasks) SleepUnlocked(entry *Entry, duration time.Duration) bool {
	t.table.Suspend(entry)
	time.Sleep(duration)
	t.table.Resume(entry)
	return t.ctx.Err() == nil && !entry.IsDeleted()
}

// StartTask runs task on another goroutine, with entry locked.
func (t Tasks) StartTask(entry *Entry, task func()) {
	t.table.Pin(entry)
	go func() {
		t.table.Resume(entry)
		defer t.table.Unlock(entry)
		task()
	}()
}

// ScheduleTask runs task after delay with entry locked, unless the term has ended. The entry stays in memory until then.
func (t Tasks) ScheduleTask(entry *Entry, delay time.Duration, task func()) {
	t.table.Pin(entry)
	time.AfterFunc(delay, func() {
		if t.ctx.Err() == nil {
			t.table.Resume(entry)
			defer t.table.Unlock(entry)
			task()
		}
	})
}
