package sequencewitness

import "context"

// A run that resumes from a snapshot has reverted TCP sequence numbers, so it loses every connection that has
// carried data since. On a new connection, the metadata server admits it only after the check for an old disk.

// AddConnection records that the NFS connection with serial has been accepted. Serials rise in the order of acceptance.
func (r *Reporter) AddConnection(serial uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestSerial = max(r.latestSerial, serial)
}

// HasContact reports whether the metadata server has called on the connection of an admission since the NFS
// connection with serial was accepted. A revert before that acceptance has then passed the check for an old disk.
func (r *Reporter) HasContact(serial uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.contactSerial >= serial || !r.hasFallback
}

// AwaitContact makes the metadata server call, and returns nil once HasContact is true because of such a call.
func (r *Reporter) AwaitContact(ctx context.Context, serial uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.awaitedSerial = max(r.awaitedSerial, serial)
	r.changed.Broadcast()
	return r.waitUntil(ctx, func() bool { return r.contactSerial >= serial })
}

// recordContact needs r.mutex.
func (r *Reporter) recordContact() {
	r.contactSerial = r.latestSerial
	r.changed.Broadcast()
}

func (r *Reporter) isContactAwaited() bool { return r.contactSerial < r.awaitedSerial }
