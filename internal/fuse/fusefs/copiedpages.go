package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"
)

const (
	// pageCheckDelay is the time after which a drop is suspected of waiting for the lock of the request's own page.
	pageCheckDelay = 500 * time.Microsecond
	// pageLockTimeout replaces that check if no child can make it.
	pageLockTimeout = 250 * time.Millisecond
)

// findLastPage takes the range of a cached write. Unless that covers the page whole, the kernel can keep it locked until the reply.
func findLastPage(copied byteRange) (page byteRange, mayBeLocked bool) {
	page = byteRange{copied.end - 1, copied.end}.expandToPages()
	return page, copied.start > page.start || copied.end < page.end
}

// correctCopiedPages replaces the kernel's copy of an append that the file has at a later offset, and a page that a fill
// may have padded after the copy. A reader can be waiting for the locked last page, and hold the preceding ones despite their drop. It wakes after the reply, and uses the size of that time.
func (fs *fileSystem) correctCopiedPages(ctx context.Context, open *openFile, copied, written byteRange) error {
	n := open.node
	lastPage, mayBeLocked := findLastPage(copied)
	mayBePadded := written == copied && n.pages.paddedFillCount.Load() > 0 && n.pages.getSizes().min < lastPage.start
	if written.start <= copied.start && !mayBePadded || !mayBeLocked || lastPage.start <= copied.start ||
		!fs.connection.ReadersSleepWithPages() || len(n.readerThreads.listThreads()) == 0 {
		return nil
	}
	content, err := open.file.ReadForWrite(ctx, copied.start, int(lastPage.start-copied.start))
	if err != nil || len(content) == 0 {
		return nil //nolint:nilerr // The append has been accepted, and the readers of those bytes get the error themselves.
	}
	// The store raises the size before it copies. Later readers wait in their GETATTR.
	fs.connection.ReleaseReader()
	pollUntilFinished([]byteRange{newByteRange(copied.start, len(content))}, n.pages.isFillingPage)
	n.readerThreads.awaitRunnableThreads()
	n.pages.mutex.Lock()
	n.pages.raiseMaxSize(copied.start + uint64(len(content)))
	n.pages.mutex.Unlock()
	return translateNotificationError(n, fs.connection.StoreData(n.id, copied.start, content))
}

// dropCopiedPages follows a write through the page cache, as bypassesCache permits. The kernel has copied
// the data to copied, but has unlocked those pages, so a READ may have filled them with the old data since.
// The exception is an incomplete last page that held no data: that one stays locked until the reply.
func (fs *fileSystem) dropCopiedPages(n *node, copied, written, outdated byteRange) error {
	// The kernel raises its size itself. A notification could wait for the locked page.
	sizes, _ := n.observeSize()
	if end := copied.start + written.end - written.start; written.start < written.end {
		// Until the pages are gone, a raise would expose an append that the file has at another offset.
		defer n.pages.raiseMinSize(sizes, end)
		if end > sizes.min || written.start != copied.start {
			defer fs.awaitReadersOfPadding(n, n.pages.paddedFillCount.Load(), written.start != copied.start)
		}
		if end > sizes.min {
			outdated = outdated.extendTo(byteRange{sizes.min, end})
		}
	}
	lastPage, mayBeLocked := findLastPage(copied)
	if !mayBeLocked {
		return fs.dropPages(n, outdated)
	}
	err := errors.Join(fs.dropPages(n, byteRange{outdated.start, lastPage.start}), fs.dropPages(n, byteRange{lastPage.end, outdated.end}))
	if !n.pages.mayBeFilled(lastPage) {
		return err
	}
	return errors.Join(err, fs.dropLastPage(n, lastPage))
}

// dropLastPage takes a page that was filled once. If the kernel has evicted it since, the write has locked a new one.
// That holds no readable data, and its drop can only follow the reply.
func (fs *fileSystem) dropLastPage(n *node, page byteRange) error {
	var dropErr error
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		dropErr = fs.dropPages(n, page)
	}()
	for start, delay := time.Now(), pageCheckDelay; ; delay = min(2*delay, pageLockTimeout) {
		select {
		case <-dropped:
			return dropErr
		case <-time.After(delay):
		}
		if n.pages.isFillingPage(page) {
			continue
		}
		// The page of an answered fill seems missing until its reader has run.
		fs.connection.ReleaseReader()
		n.readerThreads.awaitRunnableThreads()
		ctx, cancel := context.WithTimeout(context.Background(), inodeLockTimeout)
		err := runUntilDone(ctx, func() error { return fs.pathCalls.CheckPageMissing(ctx, fs.getPrivatePath(n), page.start) })
		cancel()
		if err == nil || !errors.Is(err, syscall.EEXIST) && time.Since(start) > pageLockTimeout {
			n.lateDrop.Store(&dropped)
			return nil
		}
	}
}

// awaitLateDrop precedes a cached read. The page of dropLastPage may instead have been locked by an answered fill with the old data.
func (n *node) awaitLateDrop(ctx context.Context) error {
	dropped := n.lateDrop.Load()
	if dropped == nil || isClosed(*dropped) {
		return nil
	}
	return awaitClose(ctx, *dropped)
}
