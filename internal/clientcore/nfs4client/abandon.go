package nfs4client

import (
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// A change whose caller has left must not arrive later: by then the caller's successor on another host
// may have saved data that the change would destroy. An abandoned change is therefore transmitted
// again only to fetch its reply, once the server can no longer execute it.

const (
	// deliveryTimeout is the time in which a change must reach the server. It bounds the delay of an abandoned change's return.
	deliveryTimeout = 500 * time.Millisecond
	// maxDeliveryTimeout limits its extension after a slow refusal.
	maxDeliveryTimeout = 30 * time.Second
	// The clocks of a client and the server drift apart by less than 1/clockDriftDivisor.
	clockDriftDivisor = 1000
)

// setExpiry makes the server refuse a change that a forwarder or the network has held back.
func (e *exchange) setExpiry(sendTime time.Time) {
	e.expiryTime = sendTime.Add(min(deliveryTimeout+2*e.getRefusalLatency(), maxDeliveryTimeout))
	delay := e.expiryTime.Sub(e.slot.replyTime)
	e.compound.Tag = nfs4.FormatExpiryTag(delay - delay/clockDriftDivisor)
}

// getRefusalLatency returns the lowest round trip of the user's changes, from the latest refused one on.
func (e *exchange) getRefusalLatency() time.Duration {
	value, _ := e.session.refusalLatencyByUser.Load(e.getCredential().UID)
	latency, _ := value.(time.Duration)
	return latency
}

func (e *exchange) recordLatency(latency time.Duration) {
	if e.compound.Status == nfs4.ErrDelay || latency < e.getRefusalLatency() {
		e.session.refusalLatencyByUser.Store(e.getCredential().UID, latency)
	}
}

// confirmDelivery reports whether all earlier calls have left this host. A working connection must
// stay open, because frequent replacements would keep recalls from arriving.
func (c *connection) confirmDelivery(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	return c.call(ctx, nullCall) == nil
}

func (e *exchange) isChange() bool {
	return slices.ContainsFunc(e.compound.Operations, needsReplayRecord)
}

// abandon takes over an exchange whose context has ended, and releases its slot.
func (e *exchange) abandon() {
	if e.isChange() && (e.connection == nil || !e.connection.confirmDelivery(e.session.lifetime)) {
		if e.connection != nil {
			// This discards what the kernel has not delivered. Other requests move to the next connection.
			e.connection.Close()
		}
		contexttime.Sleep(e.session.lifetime, time.Until(e.expiryTime))
	}
	if e.request.WaitsWhenAbandoned {
		e.completeAbandoned()
	} else {
		go e.completeAbandoned()
	}
}

func (e *exchange) completeAbandoned() {
	defer e.finish()
	ctx := e.session.lifetime
	if e.isChange() && e.withdraw(ctx) {
		return
	}
	if err := e.complete(ctx); !IsAbandoned(err) && e.request.Undo != nil {
		e.request.Undo()
	}
}

// withdraw sends a lone SEQUENCE with the slot and the sequence ID of the compound. If the server executes that, it
// refuses the compound from then on. If it has executed the compound, it answers NFS4ERR_SEQ_FALSE_RETRY.
// withdraw returns false only if another transmission of the compound has no new effect.
func (e *exchange) withdraw(ctx context.Context) (isWithdrawn bool) {
	lone := &exchange{session: e.session, table: e.table, slot: e.slot, request: Request{Build: func(*Compound) {}}}
	lone.build()
	for attempt := 0; ; attempt++ {
		err := lone.transmit(ctx)
		switch {
		case err != nil:
			e.table.markLost() // Whether the slot has advanced is unknown.
			return true
		case lone.compound.SuccessCount > 0:
			lone.apply()
			return true
		case isSessionLost(lone.compound.Status):
			return false
		}
		if WaitBeforeRetry(ctx, attempt) != nil {
			return true
		}
	}
}
