package fusefs

import (
	"context"
	"sync"
	"time"
)

// The interval between two polls is the time since the file's last change, divided by idleTimeDivisor.
const (
	minSizePollInterval = time.Second
	maxSizePollInterval = time.Minute
	idleTimeDivisor     = 8
)

// sizePoll finds the changes of a file with a reader that no push has delivered: those during a
// cutoff of this host, and the writes that a Linux host has sent to the mirrors without a commit.
type sizePoll struct {
	mutex sync.Mutex
	// timer is nil until the poll starts.
	timer     *time.Timer
	isStopped bool
}

// startSizePoll has no effect if the poll of open has started before.
func (fs *fileSystem) startSizePoll(open *openFile) {
	poll := &open.sizePoll
	poll.mutex.Lock()
	defer poll.mutex.Unlock()
	if poll.timer == nil && !poll.isStopped {
		poll.timer = time.AfterFunc(minSizePollInterval, func() { fs.pollSize(open) })
	}
}

func (fs *fileSystem) pollSize(open *openFile) {
	ctx := withCallerKind(context.Background(), lacksInodeLock)
	attributes, err := open.file.GetAttributes(ctx)
	if err == nil {
		err = fs.prepareAttributes(ctx, &attributes)
	}
	poll := &open.sizePoll
	poll.mutex.Lock()
	defer poll.mutex.Unlock()
	// The client waits through outages, so an error means that the open is closed or unusable.
	if err == nil && !poll.isStopped {
		poll.timer.Reset(min(max(time.Since(attributes.ChangeTime)/idleTimeDivisor, minSizePollInterval), maxSizePollInterval))
	}
}

func (p *sizePoll) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped = true; p.timer != nil {
		p.timer.Stop()
	}
}
