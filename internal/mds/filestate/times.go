package filestate

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// maxClockSkew is how far a data server's clock may be ahead of any member's.
const maxClockSkew = time.Second

// recoverTimes applies the time of a revoked writer's last write, which is from a data server's clock.
//
// A Go client's saved write has been committed with its own earlier time, and that mtime must
// stay. The commit set the ctime, so only a write that certainly followed the ctime is uncommitted.
func recoverTimes(inode *namespace.Inode, effects *recovery.Effects, readClock func() int64) {
	if effects.MinimumChangeTime == 0 && effects.MinimumModifyTime <= inode.ChangeTime+maxClockSkew.Nanoseconds() {
		return
	}
	// A data server's clock must not move the times into the future.
	now := readClock()
	inode.ModifyTime = max(inode.ModifyTime, min(effects.MinimumModifyTime, now))
	inode.ChangeTime = max(inode.ChangeTime, min(effects.MinimumChangeTime, now))
}
