package kernelcache

// Request identifies a FUSE request whose thread waits for the reply.
type Request struct {
	ID       uint64
	ThreadID uint32
}

// grants summarizes the grants of one timeout. Its methods accept a nil receiver, which has none.
type grants struct {
	pendingCount int
	// expiry covers the confirmed grants.
	expiry Time
}

func (g *grants) isPending() bool { return g != nil && g.pendingCount > 0 }

// isLive reports whether the timeout can run at or after the given time.
func (g *grants) isLive(at Time) bool { return g != nil && (g.pendingCount > 0 || at < g.expiry) }

// reply has an effect on the kernel's cache. A thread has at most one that is not confirmed.
type reply struct {
	request Request
	grants  []*grants
	// nodes holds those whose attributes it grants.
	nodes       []*node
	isSent      bool
	sentAt      Time
	isConfirmed bool
}

func (t *Tracker) getOrAddReply(request Request) *reply {
	r := t.replyByThread[request.ThreadID]
	if r == nil {
		r = &reply{request: request}
		t.replyByThread[request.ThreadID] = r
	}
	return r
}

func (t *Tracker) findReply(request Request) *reply {
	if r := t.replyByThread[request.ThreadID]; r != nil && r.request == request {
		return r
	}
	return nil
}

func (t *Tracker) addGrant(moment Moment, request Request, timeout *grants) *reply {
	t.leaseEnd = max(t.leaseEnd, moment.LeaseEnd)
	timeout.pendingCount++
	r := t.getOrAddReply(request)
	r.grants = append(r.grants, timeout)
	return r
}

// RecordSending follows the transmission of the reply to request.
func (t *Tracker) RecordSending(now Time, request Request) {
	if r := t.findReply(request); r != nil {
		r.isSent = true
		r.sentAt = now
	}
}

// ListUnconfirmed returns the requests whose replies were sent at or before sentBy, and are not confirmed.
func (t *Tracker) ListUnconfirmed(sentBy Time) (requests []Request) {
	for _, r := range t.replyByThread {
		if r.isSent && r.sentAt <= sentBy {
			requests = append(requests, r.request)
		}
	}
	return requests
}

// ConfirmThread records that a thread has consumed all its replies. It must precede any other call
// for a new Request of that thread.
func (t *Tracker) ConfirmThread(now Time, threadID uint32) {
	r := t.replyByThread[threadID]
	if r == nil {
		return
	}
	delete(t.replyByThread, threadID)
	r.isConfirmed = true
	for _, timeout := range r.grants {
		timeout.pendingCount--
		timeout.expiry = max(timeout.expiry, now+t.getLifetime())
	}
}

// ConfirmReply records that the reply to request was consumed before now.
func (t *Tracker) ConfirmReply(now Time, request Request) {
	if t.findReply(request) != nil {
		t.ConfirmThread(now, request.ThreadID)
	}
}

// RevokeLateGrants revokes the attributes that could outlast the lease because their thread may have
// run late. No second timeout protects a stat that uses no entry, such as that of ".". It must be called
// once in each Timeout. After the lease it does nothing, for the reason in InvalidateAttributes.
func (t *Tracker) RevokeLateGrants(now Time) {
	if now >= t.leaseEnd {
		return
	}
	for _, request := range t.ListUnconfirmed(now - 2*t.tick) {
		t.RevokeReply(now, request)
	}
	for _, n := range t.nodeByID {
		if n.attributes != nil && n.attributes.expiry > t.leaseEnd {
			t.revokeGrants(now, n)
		}
	}
}

// RevokeReply revokes the attributes in the reply to request, unless that is confirmed.
func (t *Tracker) RevokeReply(now Time, request Request) {
	r := t.findReply(request)
	if r == nil {
		return
	}
	needsConfirmation := len(r.nodes) == 0 || len(r.nodes) < len(r.grants)
	for _, n := range r.nodes {
		if n.attributes.isPending() && !t.revokeGrants(now, n) {
			needsConfirmation = true
		}
	}
	if !needsConfirmation {
		delete(t.replyByThread, request.ThreadID)
	}
}
