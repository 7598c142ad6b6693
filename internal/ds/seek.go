package ds

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// serveSeek refuses a partial mirror, whose gaps are not holes of the file.
func (c *nfsConnection) serveSeek(request *rpc.Request) {
	var args nfs3.SeekArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); rejectMalformed(request, decoder) {
		return
	}
	var result nfs3.SeekResult
	handle, err := c.verifyHandle(request, args.FileHandle, filehandle.AccessPartial)
	if err == nil {
		result.Offset, err = c.store.SeekContent(handle.Object, convertToAccess(handle), args.Offset, args.SeeksHole)
	}
	result.Status = convertToStatus(err)
	result.CodeXDR(request.BeginReply())
	request.SendReply()
}
