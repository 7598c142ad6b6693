package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// connectTimeout limits the TCP handshake and the TLS handshake, each.
	connectTimeout = 2 * time.Second
	// attemptTimeout limits one call to one member.
	attemptTimeout         = 5 * time.Second
	retryInterval          = 20 * time.Millisecond
	maxIdleConnectionCount = 64
)

// ClientConfig configures a Client.
type ClientConfig struct {
	// Addresses has the host:port of the operator API of every MDS member.
	Addresses []string
	// AddressList, if not nil, replaces Addresses.
	AddressList *addresslist.List
	TLS         *tls.Config
	// RetryTimeout is how long a call is repeated while no member is
	// available. Each member is tried at least once.
	RetryTimeout time.Duration
}

// Client calls the operator API. It is safe for concurrent use.
type Client struct {
	config     ClientConfig
	httpClient *http.Client
	// memberIndex selects the address to try first. It advances on each failure.
	memberIndex atomic.Int32
}

var _ Backend = (*Client)(nil)

// NewClient returns a Client, which connects at its first call.
func NewClient(config ClientConfig) *Client {
	if config.AddressList == nil {
		config.AddressList = addresslist.New(config.Addresses)
	}
	return &Client{config: config, httpClient: &http.Client{
		Timeout: attemptTimeout,
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
			TLSClientConfig:     config.TLS,
			TLSHandshakeTimeout: connectTimeout,
			MaxIdleConnsPerHost: maxIdleConnectionCount,
			IdleConnTimeout:     time.Minute,
		},
	}}
}

// Close closes the idle connections. The Client remains usable.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Announce implements Backend.
func (c *Client) Announce(ctx context.Context, identity control.Identity) error {
	return c.call(ctx, announcePath, identity, &emptyReply{})
}

// GetStatus implements Backend. Like every other call it needs a leader, so the counts of its result are known.
func (c *Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.callWithRetries(ctx, func(address string) error {
		status = Status{}
		if err := c.callMember(ctx, address, getStatusPath, []byte("{}"), &status); err != nil || status.WaitReason == "" {
			return err
		}
		return &remoteError{message: "no client is served: " + status.Health.FormatProblems(), cause: ErrUnavailable}
	})
	return status, err
}

// GetDiagnosticStatus is GetStatus, but also accepts the answer of a member whose election is blocked. See Status.WaitReason.
func (c *Client) GetDiagnosticStatus(ctx context.Context) (Status, error) {
	var status Status
	err := c.call(ctx, getStatusPath, request{}, &status)
	return status, err
}

// ExplainFile implements Backend.
func (c *Client) ExplainFile(ctx context.Context, path string) (Explanation, error) {
	var explanation Explanation
	err := c.call(ctx, explainFilePath, request{Path: []byte(path)}, &explanation)
	return explanation, err
}

// GetMirrors implements Backend.
func (c *Client) GetMirrors(ctx context.Context, file object.FileID) (MirrorSet, error) {
	var mirrors MirrorSet
	err := c.call(ctx, getMirrorsPath, request{File: file}, &mirrors)
	return mirrors, err
}

// MoveMirror implements Backend.
func (c *Client) MoveMirror(ctx context.Context, path, serverName string) error {
	return c.call(ctx, moveMirrorPath, request{Path: []byte(path), ServerName: serverName}, &emptyReply{})
}

// SetMirrorCount implements Backend.
func (c *Client) SetMirrorCount(ctx context.Context, path string, count uint32) error {
	return c.call(ctx, setMirrorCountPath, request{Path: []byte(path), MirrorCount: count}, &emptyReply{})
}

// AcceptUnsavedWrites implements Backend.
func (c *Client) AcceptUnsavedWrites(ctx context.Context, path string) error {
	return c.call(ctx, acceptUnsavedPath, request{Path: []byte(path)}, &emptyReply{})
}

// SetServerState implements Backend.
func (c *Client) SetServerState(ctx context.Context, serverName string, state ServerState) error {
	return c.call(ctx, setServerStatePath, request{ServerName: serverName, ServerState: state}, &emptyReply{})
}

// EvictClient implements Backend.
func (c *Client) EvictClient(ctx context.Context, clientName string) error {
	return c.call(ctx, evictClientPath, request{ClientName: []byte(clientName)}, &emptyReply{})
}

func (c *Client) call(ctx context.Context, path string, parameters, reply any) error {
	body, err := json.Marshal(parameters)
	if err != nil {
		return fmt.Errorf("encode the body of %s: %w", path, err)
	}
	return c.callPath(ctx, path, func(ctx context.Context, address string) error { return c.callMember(ctx, address, path, body, reply) })
}

// callWithRetries tries the members in turn, until one is available or RetryTimeout has elapsed.
func (c *Client) callWithRetries(ctx context.Context, attempt func(address string) error) error {
	addresses, _ := c.config.AddressList.WatchAddresses()
	memberCount := len(addresses)
	if memberCount == 0 {
		return fmt.Errorf("ClientConfig.Addresses is empty: %w", ErrBadRequest)
	}
	// A member's own explanation says more than a failure to reach another.
	var explanation, keyError error
	otherKeyCount := 0
	deadline := time.Now().Add(c.config.RetryTimeout)
	index := int(c.memberIndex.Load()) % memberCount
	for attemptCount := 1; ; attemptCount++ {
		err := attempt(addresses[index])
		if _, hasOtherKey := errors.AsType[*tls.CertificateVerificationError](err); hasOtherKey {
			// One member may have missed a key rotation.
			if otherKeyCount++; otherKeyCount == memberCount && attemptCount == memberCount {
				return err
			}
			keyError = err
		} else if !errors.Is(err, ErrUnavailable) {
			return err
		}
		if _, isRemote := errors.AsType[*remoteError](err); isRemote {
			explanation = err
		}
		if err = cmp.Or(explanation, err); explanation == nil && keyError != nil {
			err = fmt.Errorf("%w: %w", ErrUnavailable, keyError)
		}
		index = (index + 1) % memberCount
		c.memberIndex.Store(int32(index))
		if ctx.Err() != nil || attemptCount >= memberCount && !time.Now().Before(deadline) {
			return err
		}
		if attemptCount%memberCount == 0 {
			if !contexttime.Sleep(ctx, retryInterval) {
				return fmt.Errorf("%w: %w", err, ctx.Err())
			}
		}
	}
}

// sendRequest returns a response with status 200, whose body the caller must close.
func sendRequest(ctx context.Context, httpClient *http.Client, address, path string, body []byte) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("metadata server address %q: %w", address, err)
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.Header.Set(actorHeader, formatActor())
	if ticket, hasTicket := ctx.Value(ticketKey{}).(string); hasTicket {
		httpRequest.Header.Set(ticketHeader, ticket)
	}
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return nil, classifyTransportError(address, err)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	replyBody, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return nil, classifyTransportError(address, err)
	}
	var failure errorReply
	if json.Unmarshal(replyBody, &failure) != nil {
		err := fmt.Errorf("%s at %s: unexpected HTTP status %s", path, address, response.Status)
		if response.StatusCode == http.StatusNotFound {
			err = fmt.Errorf("%w: %w", err, errUnknownCall)
		}
		return nil, err
	}
	return nil, &remoteError{message: failure.Message, cause: causeByHTTPStatus[response.StatusCode]}
}

func (c *Client) callMember(ctx context.Context, address, path string, body []byte, reply any) error {
	response, err := sendRequest(ctx, c.httpClient, address, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	replyBody, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return classifyTransportError(address, err)
	}
	if err := json.Unmarshal(replyBody, reply); err != nil {
		return fmt.Errorf("decode the reply to %s from %s: %w", path, address, err)
	}
	return nil
}

// classifyTransportError wraps ErrUnavailable unless a retry at address cannot succeed.
func classifyTransportError(address string, err error) error {
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("the server at %s does not have this cluster key: %w", address, err)
	}
	return fmt.Errorf("%w at %s: %w", ErrUnavailable, address, err)
}
