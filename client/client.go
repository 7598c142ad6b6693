package client

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// Client is a connection to one cluster, with its own lease.
type Client fsclient.Client

func (c *Client) core() *fsclient.Client { return (*fsclient.Client)(c) }

// Dial connects to the metadata servers at addresses (host:port). It retries until
// ctx ends or a server refuses it; ctx has no effect on the returned client.
func Dial(ctx context.Context, addresses []string, options Options) (*Client, error) {
	core, err := fsclient.Dial(ctx, addresses, fsclient.Options{
		Name:              options.Name,
		Credentials:       options.Credentials,
		CertificateFile:   options.CertificateFile,
		DialContext:       options.DialContext,
		MaxUnsavedBytes:   options.MaxUnsavedBytes,
		CachesDirectories: options.CachesDirectories,
		Trace:             options.Trace,
		Logger:            options.Logger,
	})
	return (*Client)(core), err
}

// WithCredentials returns a context whose calls use credentials. I/O on an open
// file uses the credentials that opened it.
func WithCredentials(ctx context.Context, credentials Credentials) context.Context {
	return fsclient.WithCredentials(ctx, credentials)
}

// WithCapabilities adds the capabilities that a process has in a Linux user namespace to the credentials
// of ctx. mask is its effective set. The capabilities apply only to files whose owner is in
// users and whose group is in groups, which have at most 340 ranges each.
func (c *Client) WithCapabilities(ctx context.Context, mask uint64, users, groups []IDRange) context.Context {
	return c.core().WithCapabilities(ctx, mask, users, groups)
}

// Close is Shutdown with a timeout of 30 seconds.
func (c *Client) Close() error {
	return c.core().Close()
}

// Shutdown saves and closes every open file, ends the session and releases all
// resources. It returns the first failure to save a file.
func (c *Client) Shutdown(ctx context.Context) error {
	return c.core().Shutdown(ctx)
}

// Abort drops all connections and unsaved writes, as a crash would. The server
// releases the client's state when its lease expires.
func (c *Client) Abort() {
	c.core().Abort()
}
