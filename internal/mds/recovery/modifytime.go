package recovery

// ChooseModifyTime returns the mtime after a commit at time now. current is the mtime
// before it, and writeTime is the client's time of its last write, or zero. All are in
// Unix nanoseconds.
//
// The write happened after its grant and the earlier writes, and before its commit. A
// writeTime outside those bounds comes from a wrong clock, so the server's own applies.
// A current mtime in the future was set explicitly, and is no bound.
func (f *File) ChooseModifyTime(writeTime, current, now int64) int64 {
	isTooEarly := writeTime <= f.earliestWriteTime || writeTime < current && current <= now
	if isTooEarly || writeTime > now {
		return now
	}
	return writeTime
}
