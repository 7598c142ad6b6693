package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Apply makes the destination equal to the source, durably. As Copy does, it continues after a file has failed, and counts that in the Summary.
// reportSkip receives the devices and sockets, which it omits.
func (p *ReplicaPlan) Apply(ctx context.Context, options Options, reportSkip func(path string)) (Summary, error) {
	options.IsRecursive, options.IsArchive = true, true
	c := &copier{options: options}
	for _, file := range p.files {
		if !isReplicable(file.names[0].source.info) {
			reportSkip(file.names[0].source.Path)
		}
	}
	bottomUp := slices.Clone(p.levels)
	slices.Reverse(bottomUp)
	var err error
	applyByLevel := func(levels [][]*replicaNode, apply func(*replicaNode, context.Context) error) {
		for index := 0; index < len(levels) && err == nil; index++ {
			err = applyInParallel(ctx, levels[index], func(ctx context.Context, node *replicaNode) error { return apply(node, ctx) })
		}
	}
	applyByLevel(p.levels, (*replicaNode).openDirectory)
	applyByLevel(bottomUp, func(node *replicaNode, ctx context.Context) error { return node.removeObsoleteTarget(ctx, false) })
	applyByLevel(p.levels, (*replicaNode).createDirectory)
	if err == nil {
		err = applyInParallel(ctx, p.files, func(ctx context.Context, file *replicaFile) error {
			c.recordError(ctx, p.replicateFile(ctx, c, file))
			return nil
		})
	}
	applyByLevel(bottomUp, func(node *replicaNode, ctx context.Context) error { return node.removeObsoleteTarget(ctx, true) })
	applyByLevel(bottomUp, func(node *replicaNode, ctx context.Context) error {
		if node.source.isDirectory() {
			c.recordError(ctx, c.replaceAttributes(ctx, node.source, node.target.Location))
			c.updateSummary(func(summary *Summary) { summary.DirectoryCount++ })
		}
		return nil
	})
	return c.summary, err
}

const ownerPermissions = 0o700

// openDirectory lets the owner change the entries of an existing directory.
func (n *replicaNode) openDirectory(ctx context.Context) (err error) {
	if n.target.isDirectory() && n.target.info.Mode()&ownerPermissions != ownerPermissions {
		err = n.target.FileSystem.SetAttributes(ctx, n.target.Path, Permissions{Mode: n.target.info.Mode() | ownerPermissions}, Times{Modify: n.target.info.ModTime()})
	}
	for _, temporary := range n.temporaries {
		err = errors.Join(err, temporary.FileSystem.Unlink(ctx, temporary.Path))
	}
	return err
}

// removeObsoleteTarget removes a target that no rename can replace, if its isLinkSource has the given value.
func (n *replicaNode) removeObsoleteTarget(ctx context.Context, isLinkSource bool) error {
	if n.change == nil || n.target.info == nil || n.isLinkSource != isLinkSource || isReplicable(n.source.info) && n.source.isDirectory() == n.target.isDirectory() {
		return nil
	}
	return n.target.FileSystem.Remove(ctx, n.target.Path)
}

func (n *replicaNode) createDirectory(ctx context.Context) error {
	if !n.source.isDirectory() || n.target.isDirectory() {
		return nil
	}
	return n.target.FileSystem.Mkdir(ctx, n.target.Path, ownerPermissions)
}

// getReplacedTarget returns the target of a file as it is after removeObsoleteTarget.
func (n *replicaNode) getReplacedTarget() entry {
	if n.target.isDirectory() {
		return entry{Location: n.target.Location}
	}
	return n.target
}

func (p *ReplicaPlan) replicateFile(ctx context.Context, c *copier, file *replicaFile) (err error) {
	first := file.names[0]
	linkedPath := cmp.Or(file.existingPath, first.path)
	linked := p.Destination.appendPath(linkedPath)
	switch isRegular := first.source.info.Mode().IsRegular(); {
	case !isReplicable(first.source.info):
		return nil
	case isRegular && file.existingPath != "":
		err = c.replaceAttributes(ctx, first.source, linked)
	case isRegular:
		err = c.copyVerified(ctx, first.source, first.target)
	case file.existingPath == "":
		err = c.copyFile(ctx, first.source, entry{Location: linked})
	}
	for _, name := range file.names {
		if err == nil && name.path != linkedPath {
			err = c.linkFile(ctx, name.source, linked, name.getReplacedTarget())
		}
	}
	return err
}

// replaceAttributes is copyAttributes for a file or a directory that may have other xattrs. It makes target durable.
func (c *copier) replaceAttributes(ctx context.Context, source entry, location Location) error {
	target, err := statEntry(ctx, location, false)
	if err != nil {
		return err
	}
	if target.info.Mode().Type() != source.info.Mode().Type() {
		return fmt.Errorf("%w: %s has another type", ErrReplicaChanged, target.Path)
	}
	const ownerReadWrite = 0o600
	if mode := target.info.Mode(); mode&ownerReadWrite != ownerReadWrite {
		if err := target.FileSystem.SetAttributes(ctx, target.Path, Permissions{Mode: mode | ownerReadWrite}, Times{Modify: target.info.ModTime()}); err != nil {
			return err
		}
	}
	xattrs, err := readCopiedXattrs(ctx, target)
	for name := range maps.Keys(xattrs) {
		err = errors.Join(err, target.FileSystem.RemoveXattr(ctx, target.Path, name))
	}
	return errors.Join(err, changeDurably(location, func() error { return c.copyAttributes(ctx, source, location) }))
}

// changeDurably syncs a local file after change, which may take away the right to open it. A cluster needs no sync.
func changeDurably(location Location, change func() error) error {
	if location.FileSystem != (Local{}) {
		return change()
	}
	file, err := os.Open(location.Path)
	if err != nil {
		return err
	}
	return errors.Join(change(), file.Sync(), file.Close())
}

// copyVerified replaces target by a copy of the regular file source, once that is durable and has been read back.
func (c *copier) copyVerified(ctx context.Context, source, target entry) error {
	input, err := c.openSource(ctx, source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := createTemporary(ctx, source, target)
	if err != nil {
		return err
	}
	defer output.removeUnpublished(ctx)
	hash := xxh3.New()
	byteCount, err := c.copyChunks(ctx, io.TeeReader(input, hash), output.file, writeSparse)
	if err = cmp.Or(err, output.file.Close()); err == nil && byteCount != source.info.Size() {
		err = fmt.Errorf("read %d bytes, expected %d", byteCount, source.info.Size())
	}
	if err == nil {
		err = c.finishVerified(ctx, source, output, hash.Sum128())
	}
	if err != nil {
		return fmt.Errorf("copy %s to %s: %w", source.Path, target.Path, err)
	}
	c.updateSummary(func(summary *Summary) {
		summary.FileCount++
		summary.ByteCount += uint64(byteCount)
	})
	return nil
}

func (c *copier) finishVerified(ctx context.Context, source entry, output *outputFile, expectedHash xxh3.Uint128) error {
	written, err := output.FileSystem.Open(ctx, output.Path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer written.Close()
	if err := changeDurably(output.Location, func() error { return c.copyAttributes(ctx, source, output.Location) }); err != nil {
		return err
	}
	if local, isLocal := written.(*os.File); isLocal {
		_ = unix.Fadvise(int(local.Fd()), 0, 0, unix.FADV_DONTNEED) // Without it, only the cached pages are verified.
	}
	buffer := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(buffer)
	hash := xxh3.New()
	// The wrapper hides WriteTo, which would ignore the buffer.
	if _, err := io.CopyBuffer(hash, struct{ io.Reader }{written}, buffer[:]); err != nil {
		return err
	}
	if hash.Sum128() != expectedHash {
		return &fs.PathError{Op: "verify", Path: output.Path, Err: errors.New("the data that was read back differs from the source")}
	}
	return output.publish(ctx)
}
