package workload

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
)

// Target is the cluster and the directory that a run uses.
type Target struct {
	MDSAddresses, AdminAddresses []string
	KeyPath                      string
	// CertificatePath, if not empty, makes every client use TLS.
	CertificatePath string
	// Prefix names the top-level directory of the run, and starts the name of each client.
	Prefix string
	Seed   uint64
	// IsRecorded gives each client a history.Recorder.
	IsRecorded bool
	// MountExecutable, if not empty, is the mirrorfs program that serves a FUSE mount for each client of the load.
	MountExecutable string
}

// NewAdminClient returns an operator client that retries for timeout.
func (t Target) NewAdminClient(timeout time.Duration) (*admin.Client, error) {
	key, err := clusterkey.Load(t.KeyPath)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(admin.ClientConfig{Addresses: t.AdminAddresses, TLS: key.ClientTLSConfig(), RetryTimeout: timeout}), nil
}

// Client is an NFS client with its own identity, session, connections and directory.
type Client struct {
	*client.Client
	// Recorder is nil unless Target.IsRecorded.
	Recorder *history.Recorder

	seed          uint64
	directoryPath string
	options       client.Options
	files         fileSystem
	// mount is nil unless the load uses one.
	mount *mount
}

// Connect starts a client and creates its directory, which must not exist. dial may be nil.
func (t Target) Connect(ctx context.Context, name string, dial mirrorio.DialFunc) (*Client, error) {
	c := &Client{seed: t.Seed, directoryPath: path.Join("/", t.Prefix, name)}
	c.options = client.Options{Name: t.Prefix + "-" + name, CertificateFile: t.CertificatePath, DialContext: dial}
	if t.IsRecorded {
		c.Recorder = history.NewRecorder()
		c.options.Trace = c.Recorder.GetTrace()
	}
	if err := t.dialClient(ctx, c); err != nil {
		return nil, err
	}
	attributes, err := c.Lookup(ctx, c.Root(), t.Prefix)
	if err == nil {
		attributes, err = c.MkdirAt(ctx, attributes.Handle, name, 0o755)
	}
	if err != nil {
		c.Abort()
		return nil, fmt.Errorf("create directory %s: %w", c.directoryPath, err)
	}
	c.files = libraryFileSystem{client: c.Client, directory: attributes.Handle}
	return c, nil
}

func (t Target) dialClient(ctx context.Context, c *Client) error {
	dialed, err := client.Dial(ctx, t.MDSAddresses, c.options)
	if err != nil {
		return fmt.Errorf("connect client %s: %w", c.options.Name, err)
	}
	c.Client = dialed
	return nil
}

// CreateDirectory creates the top-level directory of the run, which must not exist.
func (t Target) CreateDirectory(ctx context.Context) error {
	files, err := client.Dial(ctx, t.MDSAddresses, client.Options{CertificateFile: t.CertificatePath})
	if err != nil {
		return err
	}
	defer files.Close()
	return files.Mkdir(ctx, "/"+t.Prefix, 0o755)
}

// GetPath returns the path of an entry in the directory of c.
func (c *Client) GetPath(name string) string { return c.directoryPath + "/" + name }

// GetCertificatePath returns the Target.CertificatePath of c.
func (c *Client) GetCertificatePath() string { return c.options.CertificateFile }
