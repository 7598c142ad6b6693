package mirrorcopy

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// progress finds the offset before which the target equals the source. Chunks
// start in ascending order, but end in any order and may stop anywhere.
type progress struct {
	mutex sync.Mutex
	// Each byte before walkedLength was equal already, has been erased, or belongs to a started chunk.
	walkedLength uint64
	// offsetByChunk has the first byte that may differ in each unfinished chunk, by the chunk's offset.
	offsetByChunk map[uint64]uint64
	// storedLength is the length of the target's prefix.
	storedLength uint64
}

func (p *progress) recordWalk(offset uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.walkedLength = offset
}

// extendsPrefix reports whether the copy stores its progress; see control.CopyRequest.IsSourceCurrent.
func (t *transfer) extendsPrefix() bool {
	return t.request.IsSourceCurrent && t.request.Mode == object.CopyDifferences && t.request.Prefix.Epoch == t.request.Epoch
}

func (t *transfer) recordChunkStart(chunk object.Range) {
	if !t.extendsPrefix() {
		return
	}
	t.progress.mutex.Lock()
	defer t.progress.mutex.Unlock()
	t.progress.walkedLength = getEnd(chunk)
	t.progress.offsetByChunk[chunk.Offset] = chunk.Offset
}

// recordChunkProgress records that the bytes of chunk before offset equal those of the source.
func (t *transfer) recordChunkProgress(chunk object.Range, offset uint64) error {
	if !t.extendsPrefix() {
		return nil
	}
	t.progress.mutex.Lock()
	if t.progress.offsetByChunk[chunk.Offset] = offset; offset == getEnd(chunk) {
		delete(t.progress.offsetByChunk, chunk.Offset)
	}
	t.progress.mutex.Unlock()
	return t.storeProgress()
}

// storeProgress extends the target's prefix. It runs during the copy, because
// the fence that follows the loss of the source can precede the copy's end.
func (t *transfer) storeProgress() error {
	p := &t.progress
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The target's bytes beyond the source's length are removed last.
	length := min(p.walkedLength, t.sourceStatus.Length)
	for _, offset := range p.offsetByChunk {
		length = min(length, offset)
	}
	if !t.extendsPrefix() || length <= p.storedLength {
		return nil
	}
	p.storedLength = length
	return t.setPrefix(object.CurrentPrefix{Epoch: t.request.Epoch, Length: length})
}

// storeFinalPrefix follows a transfer without an error.
func (t *transfer) storeFinalPrefix(source object.Status, isFinished bool) error {
	info, err := t.checkTarget()
	if err != nil || !t.request.IsSourceCurrent {
		return err
	}
	isIdentical := t.request.Mode == object.CopyDifferences && info.Status.HasSameContent(source)
	if isIdentical || t.request.Mode == object.CopyWrittenRanges && isFinished {
		return t.setPrefix(object.NewWholePrefix(t.request.Epoch))
	}
	return t.storeProgress()
}

func (t *transfer) setPrefix(prefix object.CurrentPrefix) error {
	return t.store.SetPrefix(t.request.Target, t.request.Epoch, prefix)
}
