package fusefs

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A direct read can have pinned any page that this host stores to, and would lose its data with that page. A push
// only encloses the changed bytes, so beside such stores the mount finds the changed pages by their digests.

// pageDigests describes the file's content of each page at its latest fill or write-back, while an open has O_RDWR. The zero value is empty.
type pageDigests struct {
	mutex          sync.Mutex
	digestByOffset map[uint64]uint64
}

// replaceDigests takes the content of pages, which ends early at the end of the file. It returns those whose digest was different or unknown.
func (d *pageDigests) replaceDigests(pages byteRange, content []byte) (changed []byteRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.digestByOffset == nil {
		d.digestByOffset = make(map[uint64]uint64)
	}
	for offset := pages.start; offset < pages.end; offset += pageSize {
		length := min(int(pageSize), len(content))
		digest := xxh3.Hash(bytes.TrimRight(content[:length], "\x00"))
		if content = content[length:]; digest == d.digestByOffset[offset] {
			continue
		}
		d.digestByOffset[offset] = digest
		if lastIndex := len(changed) - 1; lastIndex >= 0 && changed[lastIndex].end == offset {
			changed[lastIndex].end += pageSize
		} else {
			changed = append(changed, byteRange{offset, offset + pageSize})
		}
	}
	return changed
}

func (d *pageDigests) removeDigests(pages byteRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for offset := pages.start; offset < pages.end && len(d.digestByOffset) > 0; offset += pageSize {
		delete(d.digestByOffset, offset)
	}
}

func (d *pageDigests) clearDigests() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.digestByOffset = nil
}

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
			return n.digests.replaceDigests(pages, content[:count]), nil
		} else if !errors.Is(err, os.ErrClosed) {
			return nil, err
		}
	}
	return nil, nil
}
