package mdsload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	filesPerClient = 21
	writeSize      = 4096
)

// receiptIssuer signs receipts as data servers do. Each has the sequence number 1, because the MDS
// regards a store as rolled back if a receipt exceeds the number in its probe reply.
type receiptIssuer struct {
	signer     *filehandle.Signer
	writeCount atomic.Uint64
}

func (i *receiptIssuer) encodeReceipts(devices []nfs4.DeviceID) []byte {
	receipts := make(nfs4.Receipts, len(devices))
	for index, device := range devices {
		store := object.StoreID(binary.BigEndian.Uint64(device[:8]))
		boot := object.BootID(binary.BigEndian.Uint64(device[8:]))
		receipts[index] = nfs4.Receipt{Device: device, Sequence: i.signer.SignSequence(store, boot, 1)}
	}
	return xdr.Marshal(&nfs4.CommitBody{Receipts: receipts, LastWrite: object.WritePosition{Epoch: 1, Count: i.writeCount.Add(1)}})
}

// loadClient is one session with its own directory.
type loadClient struct {
	session   *nfs4client.Session
	receipts  *receiptIssuer
	directory nfs4.FileHandle
	files     [filesPerClient]layoutFile
	// operationCount selects the next file or name.
	operationCount int
}

// emptyState reclaims nothing and refuses recalls.
type emptyState struct{}

func (emptyState) RecallLayout(nfs4.FileHandle, nfs4.StateID) nfs4.Status { return nfs4.ErrDelay }
func (emptyState) BeginRecovery()                                         {}
func (emptyState) EndRecovery()                                           {}
func (emptyState) Reclaim(context.Context, *nfs4client.Recovery) error    { return nil }
func (emptyState) Reopen(context.Context, *nfs4client.Recovery) error     { return nil }

type layoutFile struct {
	handle  nfs4.FileHandle
	stateID nfs4.StateID
	devices []nfs4.DeviceID
	size    uint64
}

func (c *loadClient) call(ctx context.Context, build func(*nfs4client.Compound)) error {
	return c.session.Call(ctx, nfs4client.Request{Build: build})
}

func (c *loadClient) appendCreate(compound *nfs4client.Compound) {
	c.operationCount++
	compound.Add(&nfs4.PutFHArgs{FileHandle: c.directory}, nil)
	compound.Add(&nfs4.OpenArgs{
		ShareAccess: nfs4.ShareAccessWrite, Owner: nfs4.StateOwner{Owner: "owner"}, Claim: nfs4.ClaimNull,
		Create: true, CreateMode: nfs4.CreateGuarded, Name: fmt.Sprintf("output-%d-%08x", c.operationCount, rand.Uint32()),
	}, &nfs4.OpenResult{})
}

// prepareFiles creates the directory name, and files in it with write layouts.
func (c *loadClient) prepareFiles(ctx context.Context, name string) error {
	root, err := c.session.Start(ctx)
	if err != nil {
		return err
	}
	var handle nfs4.GetFHResult
	err = c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.PutFHArgs{FileHandle: root}, nil)
		compound.Add(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: name}, &nfs4.CreateResult{})
		compound.Add(&nfs4.GetFHArgs{}, &handle)
	})
	c.directory = handle.FileHandle
	for index := 0; index < filesPerClient && err == nil; index++ {
		var handle nfs4.GetFHResult
		var layout nfs4.LayoutGetResult
		err = c.call(ctx, func(compound *nfs4client.Compound) {
			c.appendCreate(compound)
			compound.Add(&nfs4.GetFHArgs{}, &handle)
			compound.Add(&nfs4.LayoutGetArgs{
				LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeReadWrite, StateID: nfs4.CurrentStateID,
				Length: nfs4.LengthToEOF, MaxCount: 4096,
			}, &layout)
		})
		c.files[index] = layoutFile{handle: handle.FileHandle, stateID: layout.StateID}
		for _, segment := range layout.Layouts {
			for _, mirror := range segment.FlexFiles.Mirrors {
				c.files[index].devices = append(c.files[index].devices, mirror.DataServers[0].DeviceID)
			}
		}
	}
	return err
}

var getVersionArgs = &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrSize, nfs4.AttrTimeMetadata, nfs4.AttrTimeModify)}

// commitFiles sends what the Go client sends after appends to batchSize files.
func (c *loadClient) commitFiles(ctx context.Context, batchSize int) error {
	var last *layoutFile
	var result nfs4.GetAttrResult
	err := c.call(ctx, func(compound *nfs4client.Compound) {
		for range batchSize {
			c.operationCount++
			last = &c.files[c.operationCount%filesPerClient]
			last.size += writeSize
			compound.Add(&nfs4.PutFHArgs{FileHandle: last.handle}, nil)
			compound.Add(&nfs4.LayoutCommitArgs{
				Length: last.size, StateID: last.stateID, LastWriteOffset: new(last.size - 1), LayoutType: nfs4.LayoutTypeFlexFiles,
				ModifyTime: new(nfs4.NewTime(time.Now().UnixNano())), Body: c.receipts.encodeReceipts(last.devices),
			}, &nfs4.LayoutCommitResult{})
			compound.Add(getVersionArgs, &result)
		}
	})
	if err == nil && result.Attributes.Size != last.size {
		return fmt.Errorf("size is %d, expected %d", result.Attributes.Size, last.size)
	}
	return err
}

// createFiles creates and closes batchSize empty files.
func (c *loadClient) createFiles(ctx context.Context, batchSize int) error {
	return c.call(ctx, func(compound *nfs4client.Compound) {
		for range batchSize {
			c.appendCreate(compound)
			compound.Add(&nfs4.CloseArgs{StateID: nfs4.CurrentStateID}, &nfs4.CloseResult{})
		}
	})
}

// lookUpAbsentName is what a mount sends before a create.
func (c *loadClient) lookUpAbsentName(ctx context.Context, _ int) error {
	c.operationCount++
	err := c.call(ctx, func(compound *nfs4client.Compound) {
		compound.Add(&nfs4.PutFHArgs{FileHandle: c.directory}, nil)
		compound.Add(&nfs4.LookupArgs{Name: fmt.Sprint("absent-", c.operationCount)}, nil)
	})
	if !errors.Is(err, nfs4.ErrNoEnt) {
		return fmt.Errorf("lookup error is %w, expected %w", err, nfs4.ErrNoEnt)
	}
	return nil
}

// createAfterLookups creates a file as a mount does, after three lookups in sequence.
func (c *loadClient) createAfterLookups(ctx context.Context, batchSize int) error {
	for range 3 {
		if err := c.lookUpAbsentName(ctx, batchSize); err != nil {
			return err
		}
	}
	return c.createFiles(ctx, batchSize)
}
