package audit

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

const (
	// userGapInterval is the period that one gap entry of a user covers.
	userGapInterval = time.Hour
	maxGapUserCount = 1 << 16
)

type clientUser struct {
	client clientstate.Key
	uid    uint32
}

// BeginUserGap reports whether the caller must record a gap for user uid of client, because none covers the present time.
func (l *Log) BeginUserGap(client clientstate.Key, uid uint32) bool {
	l.gapMutex.Lock()
	defer l.gapMutex.Unlock()
	user := clientUser{client, uid}
	if latest, found := l.gapTimeByUser.Get(user); found && time.Since(latest) < userGapInterval {
		return false
	}
	l.gapTimeByUser.Put(user, time.Now(), 1)
	if oldest, found := l.gapTimeByUser.FindExcess(); found {
		l.gapTimeByUser.Remove(oldest)
	}
	return true
}
