package fusedevice

// waitingWriteBackMinorVersion is the protocol version of Linux 6.16, the first in
// which munmap and exit wait for the replies to the write-back of a mapping.
const waitingWriteBackMinorVersion = 44

// writeBackOrder makes each change wait for the write-backs that an older kernel sent
// before it. A task's exit code then cannot become visible before its mapped data.
// Only the reader uses it.
type writeBackOrder struct {
	isEnabled bool
	// lastDone is nil, or is closed when all write-backs so far have their replies.
	lastDone chan struct{}
}

// requestOrder is the position of one request in a writeBackOrder. The zero value has no constraint.
type requestOrder struct {
	previousDone <-chan struct{}
	// done is not nil for a write-back.
	done chan struct{}
}

func (o *writeBackOrder) addRequest(added request) requestOrder {
	if !o.isEnabled || !added.isChange() {
		return requestOrder{}
	}
	select {
	case <-o.lastDone:
		o.lastDone = nil
	default:
	}
	order := requestOrder{previousDone: o.lastDone}
	if added.isWriteBack() {
		order.done = make(chan struct{})
		o.lastDone = order.done
	}
	return order
}

// awaitStart lets write-backs run in parallel.
func (o requestOrder) awaitStart() {
	if o.done == nil {
		o.awaitPrevious()
	}
}

func (o requestOrder) markDone() {
	if o.done != nil {
		o.awaitPrevious()
		close(o.done)
	}
}

func (o requestOrder) awaitPrevious() {
	if o.previousDone != nil {
		<-o.previousDone
	}
}
