package fsclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// OpenForExecution is the flag of OpenHandle with which Linux opens a program, __FMODE_EXEC. While the
// File is open, other clients' writers get ETXTBSY. So does the open while such a writer exists.
const OpenForExecution = 0x20

// OpenForAppends is a flag that only tells the metadata server to expect appends, as os.O_APPEND does too. It is no flag of open(2).
const OpenForAppends = 0x10

// OpenHandle opens a regular file. flag is as for OpenFile, without os.O_CREATE.
func (c *Client) OpenHandle(ctx context.Context, handle Handle, flag int) (*File, error) {
	request := openRequest{target: location{base: handle}, isByHandle: true, flag: flag &^ (os.O_CREATE | os.O_EXCL)}
	if c.cache != nil && request.flag == os.O_RDONLY {
		return c.cache.openForReading(ctx, request)
	}
	return c.open(ctx, request)
}

// OpenAt opens the entry name of parent. With os.O_CREATE it creates a missing
// file with the permission bits in mode. A symbolic link gives ELOOP.
func (c *Client) OpenAt(ctx context.Context, parent Handle, name string, flag int, mode uint32) (*File, error) {
	return c.open(ctx, openRequest{target: location{base: parent}, leaf: name, name: name, flag: flag, mode: mode})
}

type openRequest struct {
	target     location // the file itself if isByHandle, otherwise its directory
	isByHandle bool
	leaf       string
	name       string // for File.Name
	flag       int
	mode       uint32
	origin     openOrigin
}

func (r *openRequest) getAccess() nfs4.ShareAccess {
	switch r.flag & (os.O_WRONLY | os.O_RDWR) {
	case os.O_RDONLY:
		return nfs4.ShareAccessRead
	case os.O_WRONLY:
		return nfs4.ShareAccessWrite
	default:
		return nfs4.ShareAccessBoth
	}
}

// openCall is one OPEN, together with the first LAYOUTGET.
type openCall struct {
	client  *Client
	request openRequest
	file    *File

	args         nfs4.OpenArgs
	result       nfs4.OpenResult
	handle       nfs4.GetFHResult
	attributes   nfs4.GetAttrResult
	layoutArgs   nfs4.LayoutGetArgs
	layout       nfs4.LayoutGetResult
	releaseClock uint64

	hasAttributes bool
}

func (c *Client) open(ctx context.Context, request openRequest) (*File, error) {
	if isDotName(request.leaf) {
		return nil, syscall.EISDIR
	}
	if request.flag&syscall.O_NOATIME != 0 {
		ctx = c.WithCallerFlags(ctx, rpc.KeepsAccessTime)
	}
	file := &File{
		cursorLock: semaphore.NewWeighted(1),
		name:       request.name,
		flag:       request.flag,
		access:     request.getAccess(),
		credential: c.getCredential(ctx),
		origin:     request.origin,
		// Each File is its own open-owner, so that opens and closes of one file never race for a stateid.
		owner: strconv.FormatUint(c.openCount.Add(1), 36),
	}
	call := &openCall{client: c, request: request, file: file}
	call.setArguments(ctx)
	err := c.callSession(ctx, nfs4client.Request{Credential: file.credential, Build: call.build, Apply: call.apply, Undo: call.undo})
	if nfs4client.IsAbandoned(err) || file.state == nil {
		return nil, translateError(err)
	}
	firstAttributes := file.attributesAtOpen
	if err := call.finish(ctx); errors.Is(err, syscall.ESTALE) && !request.isByHandle {
		file.attributesAtOpen = firstAttributes
		return call.handleDeletion(ctx)
	} else if err != nil {
		call.undo()
		return nil, err
	}
	return file, nil
}

func (o *openCall) setArguments(ctx context.Context) {
	o.args = o.client.newOpenArgs(o.file, nfs4.ClaimNull)
	o.args.Name = o.request.leaf
	if o.request.isByHandle {
		o.args.Claim = nfs4.ClaimFH
	}
	if o.request.flag&os.O_CREATE == 0 {
		return
	}
	o.args.Create = true
	o.args.Attributes = encodeCreateAttributes(ctx, o.request.mode)
	if o.request.flag&os.O_EXCL != 0 {
		o.args.CreateMode = nfs4.CreateExclusive41
		binary.BigEndian.PutUint64(o.args.Verifier[:], rand.Uint64())
	}
}

// chooseLayoutMode returns the layout to request with the open, if any. A
// read-write layout recalls other writers, so it needs a sign that writes follow.
func (o *openCall) chooseLayoutMode() (mode nfs4.IOMode, isUseful bool) {
	isCreate := o.request.flag&os.O_CREATE != 0
	switch {
	case !isCreate && o.request.flag&os.O_TRUNC != 0:
		return 0, false
	case o.file.access == nfs4.ShareAccessRead:
		return nfs4.IOModeRead, !isCreate
	default:
		return nfs4.IOModeReadWrite, isCreate || o.file.access == nfs4.ShareAccessWrite
	}
}

func (o *openCall) build(compound *nfs4client.Compound) {
	o.releaseClock = o.client.files.getReleaseClock()
	o.args.Owner.ClientID = compound.ClientID
	o.request.target.appendTo(compound)
	compound.Add(&o.args, &o.result)
	compound.Add(&nfs4.GetFHArgs{}, &o.handle)
	compound.Add(getAttributesArgs, &o.attributes)
	if mode, isUseful := o.chooseLayoutMode(); isUseful {
		o.layoutArgs = newLayoutGetArgs(mode, nfs4.CurrentStateID)
		compound.Add(&o.layoutArgs, &o.layout)
	}
}

// apply registers the open even if a later operation failed, so that it is reclaimed and closed.
func (o *openCall) apply(compound *nfs4client.Compound) {
	if !compound.HasSucceeded(nfs4.OpGetFH) {
		return
	}
	s := o.client.files.lockState(o.client, Handle(o.handle.FileHandle))
	defer s.advanceAndUnlock()
	o.file.state, o.file.stateID = s, o.result.StateID
	if o.result.Flags&nfs4.OpenResultInQuota != 0 {
		// After a removal, an idle open would keep the file charged and cause EDQUOT.
		o.file.origin = openOrigin{}
	}
	if o.result.Flags&nfs4.OpenResultUpdatedRemotely != 0 {
		o.file.disableReadCaching()
	}
	s.opens = append(s.opens, o.file)
	if o.result.Flags&nfs4.OpenResultPreserveUnlinked == 0 && o.file.access&nfs4.ShareAccessRead != 0 {
		// The lease expired during this create, and another client deleted the file with its content.
		o.file.err = syscall.ESTALE
	}
	s.dataGeneration++
	if !compound.HasSucceeded(nfs4.OpGetAttr) {
		return
	}
	o.file.attributesAtOpen = decodeAttributes(&o.attributes.Attributes)
	s.mergeAttributes(&o.file.attributesAtOpen)
	if o.client.files.wasReleasedSince(s.handle, o.releaseClock) {
		// The attributes may lack a commit, and the layout may have been returned.
		return
	}
	o.hasAttributes = !s.writes.isInDoubt
	switch {
	case o.layoutArgs.IOMode == nfs4.IOModeRead && s.layouts.write != nil:
		// This read layout may predate the read-write one, and list a mirror that it lacks.
	case compound.HasSucceeded(nfs4.OpLayoutGet):
		// The first I/O asks again for a layout that is unusable, and reports the error.
		_ = s.acceptLayout(&o.layoutArgs, &o.layout, o.isUnchangedAtGrant())
	}
}

// isUnchangedAtGrant reports whether the open has created the file, and no client has changed its content before the grant.
// The attributes precede the LAYOUTGET, which can wait for another client's writes.
func (o *openCall) isUnchangedAtGrant() bool {
	if !o.wasCreated() {
		return false
	}
	granted, err := decodeLayout(&o.layout)
	if err != nil {
		return false
	}
	granted.cancel()
	return granted.fileSize == 0 && granted.epochs.OtherWriter == 0 && granted.epochs.Truncate == 0
}

func (o *openCall) wasCreated() bool {
	return o.args.Create && o.result.ChangeInfo.Before != o.result.ChangeInfo.After
}

// isCreator is like wasCreated, but also true if an attempt whose reply was lost has created the file.
func (o *openCall) isCreator() bool {
	return o.result.AttributesSet.Has(nfs4.AttrMode) || o.result.AttributesSet.Has(nfs4.AttrModeUmask)
}

// handleDeletion ends an open by name whose lease expired after the OPEN, and whose file was then deleted.
func (o *openCall) handleDeletion(ctx context.Context) (*File, error) {
	if o.isCreator() && o.file.attributesAtOpen.Handle != "" {
		// The creation has taken effect. The result equals that of a deletion just after the open.
		return o.file, nil
	}
	o.undo()
	if o.isCreator() {
		return nil, fmt.Errorf("file %q was created, but deleted before its attributes were read: %w", o.request.name, syscall.EIO)
	}
	// The name can refer to another file.
	return o.client.open(ctx, o.request)
}

// finish makes the further requests that an open needs in the uncommon cases.
// Truncation is one, because it must follow this client's unsaved writes.
func (o *openCall) finish(ctx context.Context) (err error) {
	file := o.file
	if !o.hasAttributes {
		if file.attributesAtOpen, err = o.client.GetAttributes(ctx, file.state.handle); err != nil {
			return err
		}
	}
	// Any content of a file that this open has created was written after the creation.
	if o.request.flag&os.O_TRUNC == 0 || o.isCreator() {
		return nil
	}
	var rights *File
	if file.isWritable() {
		rights = file
	}
	file.attributesAtOpen, err = o.client.setAttributes(ctx, file.state.handle, rights, AttributeUpdate{Size: new(uint64(0))})
	return err
}

func (o *openCall) undo() {
	if o.file.state != nil {
		o.file.beginClose()
	}
}

func (c *Client) newOpenArgs(file *File, claim nfs4.ClaimType) nfs4.OpenArgs {
	args := nfs4.OpenArgs{ShareAccess: file.getGrantedAccess(), Owner: nfs4.StateOwner{Owner: file.owner}, Claim: claim}
	if file.flag&OpenForExecution != 0 {
		args.ShareAccess |= nfs4.ShareAccessExecute
	}
	if file.flag&(os.O_APPEND|OpenForAppends) != 0 && file.flag&os.O_TRUNC == 0 {
		args.ShareAccess |= nfs4.ShareAccessAppend
	}
	if c.getKernelCache() != nil {
		args.ShareAccess |= nfs4.ShareAccessPush
	}
	return args
}
