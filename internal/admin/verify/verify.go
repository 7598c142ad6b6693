// Package verify reads every mirror of a file from its data server and compares
// the bytes. It trusts no digest and no verdict of the metadata server.
package verify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/linkedpath"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const parallelFileCount = 32

// MirrorLocator returns read handles for the mirrors of a file. *admin.Client implements it.
type MirrorLocator interface {
	GetMirrors(ctx context.Context, file object.FileID) (admin.MirrorSet, error)
}

// mirrorReader is the part of mirrorio.Pool that a Verifier uses.
type mirrorReader interface {
	ReadMirror(ctx context.Context, mirror mirrorio.Mirror, offset uint64, buffer []byte) (int, error)
	SeekContent(ctx context.Context, mirrors []mirrorio.Mirror, offset uint64, seeksHole bool) (uint64, bool)
	Close()
}

// Verifier checks files. It is safe for concurrent use.
type Verifier struct {
	files   *client.Client
	locator MirrorLocator
	reader  mirrorReader
}

// Problem is a reason why a path could not be confirmed as identical and fully redundant.
type Problem struct {
	Path        string `json:"path"`
	Description string `json:"description"`
}

// Summary counts what CheckTree checked. A file counts once for each of its names.
type Summary struct {
	FileCount uint64 `json:"file_count"`
	// ByteCount is the total size of the files, not of their mirrors.
	ByteCount    uint64 `json:"byte_count"`
	ProblemCount uint64 `json:"problem_count"`
}

// New returns a Verifier. files may be nil if CheckTree is not called.
func New(files *client.Client, locator MirrorLocator) *Verifier {
	return &Verifier{files: files, locator: locator, reader: mirrorio.NewPool(nil)}
}

// LoadCertificate makes the Verifier read over TLS with the host certificate at path, unless that is empty. It must precede the first check.
func (v *Verifier) LoadCertificate(path string) error {
	getConfig, err := hostcert.LoadClientConfig(path, slog.New(slog.DiscardHandler))
	pool := mirrorio.NewPool(nil)
	pool.SetTLSPolicy(mirrorio.TLSPolicy{GetConfig: getConfig})
	v.reader.Close()
	v.reader = pool
	return err
}

// Close closes the connections to the data servers.
func (v *Verifier) Close() { v.reader.Close() }

// treeCheck is the state of one CheckTree.
type treeCheck struct {
	verifier *Verifier
	workers  *errgroup.Group

	// mutex guards summary and serializes report.
	mutex   sync.Mutex
	summary Summary
	report  func(Problem)
}

// CheckTree checks every regular file under path, and calls report serially for
// each problem. It follows no symbolic link below path, and skips a file that is
// deleted meanwhile. An error means that the check is incomplete.
func (v *Verifier) CheckTree(ctx context.Context, path string, report func(Problem)) (Summary, error) {
	attributes, err := v.files.Resolve(ctx, path)
	if err != nil {
		return Summary{}, err
	}
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(parallelFileCount)
	check := &treeCheck{verifier: v, workers: workers, report: report}
	check.visitPath(workerCtx, linkedpath.New(path), attributes)
	if err := workers.Wait(); err != nil {
		return check.summary, err
	}
	return check.summary, context.Cause(ctx)
}

func (c *treeCheck) visitPath(ctx context.Context, path *linkedpath.Path, attributes client.Attributes) {
	switch {
	case attributes.FileMode().IsRegular():
		c.workers.Go(func() error { return c.checkFile(ctx, path.String(), object.FileID(attributes.FileID)) })
	case attributes.IsDir():
		err := c.visitDirectory(ctx, path, attributes.Handle)
		if err != nil && ctx.Err() == nil && !errors.Is(err, syscall.ESTALE) {
			c.recordProblems(path.String(), []string{fmt.Sprintf("cannot list the directory: %v", err)})
		}
	}
}

func (c *treeCheck) visitDirectory(ctx context.Context, path *linkedpath.Path, directory client.Handle) error {
	for cookie := uint64(0); ; {
		entries, isEnd, err := c.verifier.files.ReadDirPage(ctx, directory, cookie)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			c.visitPath(ctx, path.Join(entry.Name), entry.Attributes)
			cookie = entry.Cookie
		}
		if isEnd {
			return nil
		}
	}
}

func (c *treeCheck) checkFile(ctx context.Context, path string, file object.FileID) error {
	result, err := c.verifier.CheckFile(ctx, file, nil)
	if errors.Is(err, admin.ErrNotFound) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	c.recordProblems(path, result.Problems)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.FileCount++
	c.summary.ByteCount += result.Size
	return nil
}

func (c *treeCheck) recordProblems(path string, descriptions []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, description := range descriptions {
		c.summary.ProblemCount++
		c.report(Problem{Path: path, Description: description})
	}
}
