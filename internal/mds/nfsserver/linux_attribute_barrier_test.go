package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/attributebarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestGetAttrBesideABarrierOperationIsRepeatedWithoutBackoff(t *testing.T) {
	server := newTestServer(t)
	linux := server.connect("Linux NFSv4.2 host")
	log := linux.createFile("log")
	_, status := linux.tryLock(linux.createFile("lock"), nfs4.LockArgs{Type: nfs4.LockWrite, Length: nfs4.LengthToEOF})
	linux.requireOK(status)
	finish := server.attributeBarriers.BeginOperation(attributebarrier.Key{Client: server.sessions.ListClients()[0].Key, File: log.file})
	defer finish()
	getSize := newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize)}, new(nfs4.GetAttrResult))
	require.Equal(t, nfs4.ErrRetryUncachedRep, linux.call(putFile(log.file), getSize))
}
