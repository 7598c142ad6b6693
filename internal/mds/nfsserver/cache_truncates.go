package nfsserver

import (
	"context"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// runningTruncates holds each truncate from before it lists the receivers of its announcement until it has set the size or failed.
// A mount that opens the file in between gets no announcement, so its OPEN waits. The zero value is ready for use.
type runningTruncates struct {
	mutex           sync.Mutex
	truncatesByFile map[object.FileID][]*runningTruncate
}

type runningTruncate struct {
	// informedClients holds the truncating client and the receivers of the announcement.
	informedClients []clientstate.Key
	ended           chan struct{}
}

// beginTruncate returns the result of listReceivers. Each mount whose open that call misses finds the truncate in awaitTruncates.
func (r *runningTruncates) beginTruncate(client clientstate.Key, file object.FileID, listReceivers func() []clientstate.Key) (receivers []clientstate.Key, end func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.truncatesByFile == nil {
		r.truncatesByFile = make(map[object.FileID][]*runningTruncate)
	}
	receivers = listReceivers()
	added := &runningTruncate{append(slices.Clone(receivers), client), make(chan struct{})}
	r.truncatesByFile[file] = append(r.truncatesByFile[file], added)
	return receivers, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		close(added.ended)
		if r.truncatesByFile[file] = slices.DeleteFunc(r.truncatesByFile[file], func(other *runningTruncate) bool { return other == added }); len(r.truncatesByFile[file]) == 0 {
			delete(r.truncatesByFile, file)
		}
	}
}

// awaitTruncates follows the registration of an open of client. Each attempt of a truncate ends within seconds, and the next one informs client.
func (r *runningTruncates) awaitTruncates(ctx context.Context, client clientstate.Key, file object.FileID) {
	r.mutex.Lock()
	truncates := slices.Clone(r.truncatesByFile[file])
	r.mutex.Unlock()
	for _, truncate := range truncates {
		if !slices.Contains(truncate.informedClients, client) {
			select {
			case <-truncate.ended:
			case <-ctx.Done():
			}
		}
	}
}
