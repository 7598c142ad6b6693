package harness

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Mirror is the NFS address of a data server and a filehandle for it.
type Mirror = mirrorio.Mirror

// TryWriteMirror sends a stable NFSv3 WRITE to one mirror. A refusal matches an nfs3.Status.
func (c *Cluster) TryWriteMirror(ctx context.Context, mirror Mirror, offset uint64, data []byte) error {
	return c.pool.WriteStable(ctx, []Mirror{mirror}, offset, data)
}

// WriteMirrors writes data durably to the given mirrors, without a layout commit.
func (c *Cluster) WriteMirrors(mirrors []Mirror, offset uint64, data []byte) {
	c.t.Helper()
	require.NoError(c.t, c.pool.WriteStable(NewContext(c.t), mirrors, offset, data))
}

// TryReadMirror reads the first byte of one mirror. A refusal matches an nfs3.Status.
func (c *Cluster) TryReadMirror(mirror Mirror) error {
	_, err := c.pool.ReadMirror(NewContext(c.t), mirror, 0, make([]byte, 1))
	return err
}

// ReadMirror returns the whole object behind one filehandle.
func (c *Cluster) ReadMirror(mirror Mirror) []byte {
	c.t.Helper()
	ctx := NewContext(c.t)
	var content []byte
	for chunkSize := 64 << 10; ; chunkSize = mirrorio.MaxTransferSize {
		chunk := make([]byte, chunkSize)
		count, err := c.pool.ReadMirror(ctx, mirror, uint64(len(content)), chunk)
		require.NoError(c.t, err, "read from %s at offset %d", mirror.Address, len(content))
		if content = append(content, chunk[:count]...); count < chunkSize {
			return content
		}
	}
}

// ReadIdenticalMirrors reads every mirror of file from its data server, and
// returns the file's content. It requires full redundancy and identical objects.
func (c *Cluster) ReadIdenticalMirrors(file object.FileID) []byte {
	c.t.Helper()
	set, err := c.Admin().GetMirrors(NewContext(c.t), file)
	require.NoError(c.t, err)
	var content []byte
	serverNames := map[string]bool{}
	for index, mirror := range set.Mirrors {
		require.NotEmpty(c.t, mirror.Handle, "file %d: the mirror on %s is offline", file, mirror.ServerName)
		if !mirror.IsExtra {
			serverNames[mirror.ServerName] = true
		}
		actual := c.ReadMirror(Mirror{Address: mirror.NFSAddress, Handle: mirror.Handle})
		if index == 0 {
			content = actual
		}
		RequireEqualBytes(c.t, content, actual, "the mirrors on "+set.Mirrors[0].ServerName+" and "+mirror.ServerName+" differ")
	}
	require.Len(c.t, serverNames, int(set.RequiredMirrorCount), "file %d: servers with a mirror", file)
	require.LessOrEqual(c.t, uint64(len(content)), set.Size, "file %d: the objects are longer than the file", file)
	return append(content, make([]byte, set.Size-uint64(len(content)))...)
}

// RequireMirrors requires that file is fully redundant and that every mirror holds expected.
func (c *Cluster) RequireMirrors(file object.FileID, expected []byte) {
	c.t.Helper()
	RequireEqualBytes(c.t, expected, c.ReadIdenticalMirrors(file), "the mirrors hold unexpected content")
}

// RequireEqualBytes reports the first difference instead of both contents.
func RequireEqualBytes(t testing.TB, expected, actual []byte, description string) {
	t.Helper()
	offset := 0
	for offset < min(len(expected), len(actual)) && expected[offset] == actual[offset] {
		offset++
	}
	if offset < max(len(expected), len(actual)) {
		t.Fatalf("%s: length %d, expected %d, first difference at offset %d", description, len(actual), len(expected), offset)
	}
}
