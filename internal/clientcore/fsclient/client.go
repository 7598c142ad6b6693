package fsclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	closeTimeout = 30 * time.Second
	// shutdownConcurrency is the number of files that Shutdown closes at a time.
	shutdownConcurrency = 256
)

// Client is a connection to one cluster, with its own lease.
type Client struct {
	pushes pushState
	// lifetime bounds all background work. Abort cancels it.
	lifetime context.Context
	cancel   context.CancelFunc

	session     *nfs4client.Session
	dataServers *mirrorio.Pool
	name        string
	root        Handle
	credential  *rpc.Credential
	trace       Trace
	logger      *slog.Logger

	// cache is nil without Options.CachesDirectories.
	cache           *metadataCache
	files           fileTable
	devices         deviceCache
	unsavedMemory   writeback.Budget
	readAheadMemory *semaphore.Weighted
	openCount       atomic.Uint64
}

// ErrNotAdmitted is the error of Dial if the export rules refuse the connection.
var ErrNotAdmitted = errors.New("no export rule admits this host and user: the host needs a rule, " +
	"the option tls needs a certificate file, a certificate must be valid in mirrorfs host list, and " +
	"a process that cannot bind a port below 1024 needs root, a mount, or the export option insecure")

// Dial connects to the metadata servers at addresses (host:port). It retries until
// ctx ends or a server refuses it; ctx has no effect on the returned client.
func Dial(ctx context.Context, addresses []string, options Options) (*Client, error) {
	if len(addresses) == 0 {
		return nil, fmt.Errorf("dial mirrorfs: addresses is empty: %w", fs.ErrInvalid)
	}
	hasGeneratedName := options.Name == ""
	options.setDefaults()
	getTLSConfig, err := hostcert.LoadClientConfig(options.CertificateFile, options.Logger)
	if err != nil {
		return nil, err
	}
	dialMetadataServer := options.DialContext
	if dialMetadataServer == nil {
		dialMetadataServer = privilege.DialContext
	}
	c := &Client{
		dataServers:     mirrorio.NewPool(options.DialContext),
		name:            options.Name,
		credential:      options.Credentials.toWire(),
		trace:           options.Trace,
		logger:          options.Logger,
		unsavedMemory:   writeback.Budget{LimitBytes: options.MaxUnsavedBytes},
		readAheadMemory: semaphore.NewWeighted(maxReadAheadPerClient),
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	config := nfs4client.Config{
		Addresses:   addresses,
		OwnerID:     options.Name,
		Credential:  c.credential,
		DialContext: dialMetadataServer,
		State:       stateHolder{c},
		Logger:      options.Logger,
	}
	config.HasUniqueOwnerID = hasGeneratedName
	config.GetTLSConfig = getTLSConfig
	c.dataServers.SetTLSPolicy(mirrorio.TLSPolicy{GetConfig: getTLSConfig})
	config.NotifyLock = c.notifyLock
	config.HandlePushes = c.handlePushes
	config.HasUnsavedWrites = c.unsavedMemory.IsInUse
	if options.CachesDirectories {
		c.cache = newMetadataCache(c)
		config.InvalidateCache = c.cache.applyInvalidations
		config.ExtendBatch = c.cache.extendBatch
	}
	c.session = nfs4client.NewSession(config)
	root, err := c.session.Start(ctx)
	if err == nil && c.cache != nil {
		// This learns the ID of the client's stream, so that the first lookup is cached already.
		err = c.cache.renewLease(ctx)
	}
	if err != nil {
		c.Abort()
		if errors.Is(err, rpc.ErrAuthTooWeak) {
			err = fmt.Errorf("%w: %w", ErrNotAdmitted, err)
		} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			err = fmt.Errorf("host certificate %s belongs to another cluster or to a retired cluster key: %w", options.CertificateFile, err)
		}
		return nil, fmt.Errorf("dial mirrorfs at %v: %w", addresses, err)
	}
	c.root = Handle(root)
	if c.cache != nil {
		go c.cache.checkIdleOpens()
	}
	return c, nil
}

// Close is Shutdown with a timeout of 30 seconds.
func (c *Client) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return c.Shutdown(ctx)
}

// Shutdown saves and closes every open file, ends the session and releases all
// resources. It returns the first failure to save a file.
func (c *Client) Shutdown(ctx context.Context) error {
	if c.lifetime.Err() != nil {
		return ErrClientClosed
	}
	defer c.Abort()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.session.BeginShutdown(cancel)
	var group errgroup.Group
	group.SetLimit(shutdownConcurrency)
	for _, file := range c.files.listOpenFiles() {
		group.Go(func() error {
			file.beginClose()
			return wrapPathError("close", file.name, file.awaitCloseAndPushes(ctx))
		})
	}
	err := group.Wait()
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, nfs4client.ErrReplaced) {
		return fmt.Errorf("%w: %w", err, cause)
	}
	c.session.Destroy(ctx)
	return err
}

// Abort drops all connections and unsaved writes, as a crash would. The server
// releases the client's state when its lease expires.
func (c *Client) Abort() {
	c.cancel()
	c.session.Close()
	c.dataServers.Close()
	for _, state := range c.files.list() {
		state.mutex.Lock()
		state.advanceAndUnlock()
	}
}

// call runs one request with the credentials of ctx. build may run several times.
func (c *Client) call(ctx context.Context, build func(*nfs4client.Compound)) error {
	return translateError(c.callSession(ctx, nfs4client.Request{Credential: c.getCredential(ctx), Build: build}))
}

// callAt runs one operation on the file at target.
func (c *Client) callAt(ctx context.Context, target location, operation nfs4.Operation) error {
	return c.call(ctx, func(compound *nfs4client.Compound) {
		target.appendTo(compound)
		compound.Add(operation.Args, operation.Result)
	})
}
