package fusefs

import (
	"context"
	"errors"
	"os"
	"slices"
)

// A direct read can have pinned any page that this host stores to, and would lose its data with that page. A push
// only encloses the changed bytes, so beside such stores the mount finds the changed pages by their digests.

// listFilled returns the pages in r that a fill has reached.
func (p *pageContents) listFilled(r byteRange) []byteRange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.filled.listOverlaps(r.expandToPages())
}

// dropChangedPages drops the pages in r that another host has changed. A fill in progress has no digests, so its pages count too.
func (fs *fileSystem) dropChangedPages(ctx context.Context, n *node, r byteRange) error {
	for _, filled := range n.pages.listFilled(r) {
		for start := filled.start; start < filled.end; start += maxRequestSize {
			changed, err := n.findChangedPages(ctx, byteRange{start, min(start+maxRequestSize, filled.end)})
			for _, pages := range changed {
				err = errors.Join(err, fs.dropPages(n, pages))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// findChangedPages excludes the write-backs, which change the content and its digest.
func (n *node) findChangedPages(ctx context.Context, pages byteRange) ([]byteRange, error) {
	if err := n.lockWrites(ctx); err != nil {
		return nil, err
	}
	defer n.unlockWrites()
	content := make([]byte, pages.end-pages.start)
	for _, open := range slices.DeleteFunc(n.listOpens(), func(open *openFile) bool { return !open.isReadable || open.file.HasLostLock() }) {
		if count, err := open.readAvailable(ctx, content, pages.start); err == nil {
			return n.baselines.listChangedPages(pages, content[:count]), nil
		} else if !errors.Is(err, os.ErrClosed) {
			return nil, err
		}
	}
	return nil, nil
}
