package nfs4

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestReusedArgumentsHoldOnlyTheirOwnOperation(t *testing.T) {
	for _, fileCount := range []int{3, 20, 1} {
		compound := Compound{MinorVersion: 2}
		for index := range fileCount {
			commit := &LayoutCommitArgs{Length: uint64(index), Body: []byte{byte(fileCount)}}
			if fileCount > 1 {
				commit.LastWriteOffset = new(uint64(index))
			}
			compound.Add(&PutFHArgs{FileHandle: FileHandle{byte(fileCount), byte(index)}}, nil)
			compound.Add(commit, nil)
		}
		decoder, err := DecodeRequest(xdr.Marshal(compound.Request()))
		require.NoError(t, err)
		var decoded Compound
		for range decoder.OperationCount {
			_, args, status := decoder.DecodeOperation()
			require.Equal(t, OK, status)
			decoded.Add(args, nil)
		}
		require.Equal(t, compound.Operations, decoded.Operations)
		decoder.Release()
	}
}
