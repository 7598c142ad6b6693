package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// A follower or the network can deliver a request long after its caller has repeated it and returned. Each attempt of a
// changing call therefore carries a ticket, which the server has issued for that call. A ticket is valid for one request,
// in one term, until ticketLifetime has elapsed or the call gets its next one. A ticket that the server has forgotten is invalid.

const (
	issueTicketPath = "/v1/issue-ticket"
	// ticketHeader has the ID of the call, a space and the ticket. An earlier release omits it.
	ticketHeader = "Mirrorfs-Ticket"
	// ticketLifetime ends before the attempt with that ticket times out.
	ticketLifetime = attemptTimeout
	// callRetention is how long the result of a call answers its next attempt. It exceeds the timeout of every attempt.
	callRetention = 2 * time.Minute
)

// ticketlessPathPattern matches the calls that change nothing, or only report what their sender reports again.
var ticketlessPathPattern = regexp.MustCompile(`^/v1/((get|list|read|explain|find|has|diff)-.*|announce|confirm-writes|report-member-disk)$`)

var (
	errInvalidTicket = fmt.Errorf("%w: the request was delayed for over %v, was repeated, or is from an earlier term", ErrUnavailable, ticketLifetime)
	errUnknownCall   = errors.New("the server does not have this call")
)

type ticketKey struct{}

// callWithTickets is callWithRetries for a changing call. Unless ctx ends, no attempt can start at a server after it has returned.
func (c *Client) callWithTickets(ctx context.Context, attempt func(ctx context.Context, address string) error) error {
	callID := rand.Text()
	var unansweredExpiry time.Time
	err := c.callWithRetries(ctx, func(address string) error {
		ticket, err := c.fetchTicket(ctx, address, callID)
		if errors.Is(err, errUnknownCall) {
			return attempt(ctx, address) // A rolling upgrade starts with the data servers.
		} else if err != nil {
			return err
		}
		expiry := time.Now().Add(ticketLifetime)
		err = attempt(context.WithValue(ctx, ticketKey{}, callID+" "+ticket), address)
		if _, isAnswered := errors.AsType[*remoteError](err); !isAnswered {
			unansweredExpiry = expiry
		}
		return err
	})
	if errors.Is(err, ErrUnavailable) {
		contexttime.Sleep(ctx, time.Until(unansweredExpiry))
	}
	return err
}

func (c *Client) fetchTicket(ctx context.Context, address, callID string) (ticket string, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	err = c.callMember(ctx, address, issueTicketPath, fmt.Appendf(nil, "%q", callID), &ticket)
	return ticket, err
}

// callPath selects callWithRetries or callWithTickets for the call at path.
func (c *Client) callPath(ctx context.Context, path string, attempt func(ctx context.Context, address string) error) error {
	if ticketlessPathPattern.MatchString(path) {
		return c.callWithRetries(ctx, func(address string) error { return attempt(ctx, address) })
	}
	return c.callWithTickets(ctx, attempt)
}

// ticketTable has the changing calls of one handler. It is safe for concurrent use.
type ticketTable struct {
	mutex    sync.Mutex
	callByID map[string]*ticketedCall
}

// ticketedCall is guarded by ticketTable.mutex, except for result.
type ticketedCall struct {
	// ticket is the only valid one, or empty.
	ticket string
	expiry time.Time
	// removalTimer is stopped while requestCount is positive.
	removalTimer *time.Timer
	requestCount int
	// executionToken is held by the attempt that runs. It guards result, which is nil until an attempt has a final callResult.
	executionToken chan struct{}
	result         any
}

type callResult[Value any] struct {
	value Value
	err   error
}

type ticketTableKey struct{}

// attachTickets adds issueTicketPath to mux, and makes executeOnce check the tickets of its requests.
func attachTickets(mux *http.ServeMux) http.Handler {
	table := &ticketTable{callByID: map[string]*ticketedCall{}}
	registerCall(mux, issueTicketPath, func(_ context.Context, callID string) (string, error) { return table.issueTicket(callID), nil })
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		mux.ServeHTTP(writer, httpRequest.WithContext(context.WithValue(httpRequest.Context(), ticketTableKey{}, table)))
	})
}

func (t *ticketTable) issueTicket(callID string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.callByID[callID]
	if call == nil {
		call = &ticketedCall{executionToken: make(chan struct{}, 1)}
		call.removalTimer = time.AfterFunc(callRetention, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if call.requestCount == 0 && t.callByID[callID] == call {
				delete(t.callByID, callID)
			}
		})
		t.callByID[callID] = call
	}
	call.ticket, call.expiry = rand.Text(), time.Now().Add(ticketLifetime)
	return call.ticket
}

// beginRequest returns nil for an unknown call. Otherwise endRequest must follow.
func (t *ticketTable) beginRequest(callID string) *ticketedCall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	call := t.callByID[callID]
	if call != nil {
		call.requestCount++
		call.removalTimer.Stop()
	}
	return call
}

func (t *ticketTable) endRequest(call *ticketedCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if call.requestCount--; call.requestCount == 0 {
		call.removalTimer.Reset(callRetention)
	}
}

// consumeTicket reports whether ticket was valid.
func (t *ticketTable) consumeTicket(call *ticketedCall, ticket string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ticket == "" || ticket != call.ticket || !time.Now().Before(call.expiry) {
		return false
	}
	call.ticket = ""
	return true
}

// executeOnce runs execute for httpRequest, whose body must have arrived. It first waits for a running attempt
// of the same call, and returns the final result of an earlier one instead.
func executeOnce[Result any](httpRequest *http.Request, execute func() (Result, error)) (result Result, err error) {
	callID, ticket, hasTicket := strings.Cut(httpRequest.Header.Get(ticketHeader), " ")
	if !hasTicket {
		return execute()
	}
	ctx := httpRequest.Context()
	table := ctx.Value(ticketTableKey{}).(*ticketTable)
	call := table.beginRequest(callID)
	if call == nil {
		return result, errInvalidTicket
	}
	defer table.endRequest(call)
	select {
	case call.executionToken <- struct{}{}:
		defer func() { <-call.executionToken }()
	case <-ctx.Done():
		return result, fmt.Errorf("%w: an earlier attempt is still running: %w", ErrUnavailable, ctx.Err())
	}
	if recorded, isRecorded := call.result.(callResult[Result]); isRecorded {
		return recorded.value, recorded.err
	}
	if !table.consumeTicket(call, ticket) {
		return result, errInvalidTicket
	}
	if result, err = execute(); err == nil || ctx.Err() == nil && !errors.Is(err, ErrUnavailable) {
		call.result = callResult[Result]{result, err}
	}
	return result, err
}
