package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestEqualVerifiersOfTwoLinuxHostsCreateAFileOnce(t *testing.T) {
	server := newTestServer(t)
	first, second := server.connect("Linux NFSv4.2 first"), server.connect("Linux NFSv4.2 second")
	args := newCreateArgs("lock", nfs4.CreateExclusive41, 0o644)
	args.Verifier = nfs4.Verifier{1}
	created := first.mustOpen(namespace.RootID, args)
	_, status := second.tryOpen(namespace.RootID, args)
	require.Equal(t, nfs4.ErrExist, status)

	server.restart()
	first.reconnect()
	first.completeReclaim()
	require.Equal(t, created.file, first.mustOpen(namespace.RootID, args).file)
}

func TestLinuxHostWithAWriteOpenReopensAlthoughItWasSentTheSize(t *testing.T) {
	log := openSharedLog(t)
	file := putFile(log.linux.file)
	log.writer.setSize(log.written, 5)
	log.linux.mustCall(file, newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize)}, new(nfs4.GetAttrResult)))
	require.Equal(t, nfs4.ErrBadStateID, log.linux.call(file, newReadOperation(log.linux.stateID, 1)))
	log.linux.reopenFile()
	log.linux.mustCall(file, newReadOperation(log.linux.stateID, 1))
}

func TestLinuxReaderOpensAFileAgainAfterATruncate(t *testing.T) {
	server := newTestServer(t)
	reader, writer := server.connect("Linux NFSv4.2 reader"), server.connect("writer")
	written := writer.createFile("log")
	file := putFile(written.file)
	args := &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead}
	opened := reader.mustOpen(written.file, args)
	sizeMask := nfs4.NewBitmap(nfs4.AttrSize)
	for _, size := range []uint64{2, 1} {
		reader.mustCall(file, newReadOperation(opened.stateID, 1))
		writer.mustCall(file, newOperation(&nfs4.SetAttrArgs{StateID: written.stateID, Attributes: nfs4.Attributes{Mask: sizeMask, Size: size}}, new(nfs4.SetAttrResult)))
	}
	require.Equal(t, nfs4.ErrBadStateID, reader.call(file, newReadOperation(opened.stateID, 1)))
	require.Equal(t, nfs4.ErrBadStateID, reader.call(file, newLayoutGetOperation(opened.stateID, nfs4.IOModeRead)))

	writer.mustCall(putFile(namespace.RootID), newRemoveOperation("log"))
	// Another thread can complete a read before the caller of this GETATTR has applied its reply.
	getSize := newOperation(&nfs4.GetAttrArgs{Mask: sizeMask}, new(nfs4.GetAttrResult))
	reader.mustCall(file, getSize)
	require.Equal(t, nfs4.ErrBadStateID, reader.call(file, newReadOperation(opened.stateID, 1)))

	var reopened nfs4.OpenResult
	reader.mustCall(file, newOperation(args, &reopened), getSize)
	require.EqualValues(t, 1, reopened.StateID.Sequence)
	reader.mustCall(file, newLayoutGetOperation(reopened.StateID, nfs4.IOModeRead))
}
