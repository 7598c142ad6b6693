package fsclient

import (
	"context"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Allocate extends the file to offset+length bytes if it is shorter, atomically for all clients.
// It changes no data. The new bytes are a hole: they count in a quota, but reserve no disk space.
func (f *File) Allocate(ctx context.Context, offset, length int64) error {
	if offset < 0 || length <= 0 {
		return f.wrapError("allocate", syscall.EINVAL)
	}
	return f.wrapError("allocate", f.allocateRange(ctx, uint64(offset), uint64(length)))
}

func (f *File) allocateRange(ctx context.Context, offset, length uint64) error {
	_, err := f.changeSize(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&f.state.putFH, nil)
		compound.Add(&nfs4.AllocateArgs{StateID: f.getStateID(), Offset: offset, Length: length}, nil)
	})
	return err
}

// changeSize saves the file's writes, and then sends the operations that build adds.
func (f *File) changeSize(ctx context.Context, build func(*nfs4client.Compound)) (Attributes, error) {
	if err := f.lockAndCheckAccess(nfs4.ShareAccessWrite); err != nil {
		return Attributes{}, err
	}
	// An extension discards unsaved writes as a truncate does, so none may begin meanwhile.
	f.state.adjustAttributeChangeCount(1)
	defer f.state.adjustAttributeChangeCount(-1)
	if err := f.saveWrites(ctx); err != nil {
		return Attributes{}, err
	}
	return f.callForAttributes(ctx, build)
}

// FindData returns the first offset from offset on that is not in a hole, or ENXIO. Like
// FindHole, it does not move the cursor, and may report a hole as data, but never data as a hole.
func (f *File) FindData(ctx context.Context, offset int64) (int64, error) {
	foundOffset, err := f.seekContent(ctx, uint64(offset), false)
	return int64(foundOffset), f.wrapError("seek", err)
}

// FindHole returns the first offset from offset on that is in a hole or is the size.
// It returns ENXIO if offset is not within the file.
func (f *File) FindHole(ctx context.Context, offset int64) (int64, error) {
	foundOffset, err := f.seekContent(ctx, uint64(offset), true)
	return int64(foundOffset), f.wrapError("seek", err)
}

func (f *File) seekContent(ctx context.Context, offset uint64, seeksHole bool) (uint64, error) {
	if err := f.lockAndCheckAccess(nfs4.ShareAccessBoth); err != nil {
		return 0, err
	}
	// grep seeks a hole in every large file, so one without holes must cost no more than fstat.
	attributes, err := f.state.client.GetAttributes(ctx, f.state.handle)
	switch isDense := attributes.SpaceUsed >= attributes.Size; {
	case err != nil:
		return 0, err
	case offset >= attributes.Size:
		return 0, syscall.ENXIO
	case isDense && seeksHole:
		return attributes.Size, nil
	case isDense:
		return offset, nil
	}
	// The mirrors have holes where the unsaved writes belong.
	if err := f.saveWrites(ctx); err != nil {
		return 0, err
	}
	var result nfs4.SeekResult
	err = f.state.client.session.Call(ctx, nfs4client.Request{Credential: f.credential, Build: func(compound *nfs4client.Compound) {
		compound.Add(&f.state.putFH, nil)
		compound.Add(&nfs4.SeekArgs{StateID: f.getStateID(), Offset: offset, SeeksHole: seeksHole}, &result)
	}})
	if err != nil {
		return 0, translateError(err)
	}
	return result.Offset, nil
}
