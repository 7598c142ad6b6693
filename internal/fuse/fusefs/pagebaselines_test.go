package fusefs

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedCopyIsReplacedOnlyByUnchangedPage(t *testing.T) {
	fs, n := new(fileSystem), new(node)
	n.readWriterCount.Store(1)
	fs.baselineBytes.Store(maxBaselineBytes)
	// The copy of the first page is evicted.
	pages, original := byteRange{0, minBaselineBytes + pageSize}, bytes.Repeat([]byte{1}, minBaselineBytes+int(pageSize))
	fs.recordFill(n, pages, original, fillCounters{})
	require.EqualValues(t, maxBaselineBytes+minBaselineBytes, fs.baselineBytes.Load())

	written, current := writtenPages{0, bytes.Clone(original)}, bytes.Clone(original)
	written.content[10], written.content[pageSize+10], current[pageSize+20] = 2, 2, 3
	stores, err := n.baselines.findStores(written, pages, current)
	require.NoError(t, err)
	require.Equal(t, []byteRange{{10, 11}, {pageSize + 10, pageSize + 11}}, stores)

	current[20] = 3
	stores, err = n.baselines.findStores(written, pages, current)
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, []byteRange{{pageSize + 10, pageSize + 11}}, stores)

	n.readWriterCount.Store(0)
	fs.updateBaselines(n)
	require.EqualValues(t, maxBaselineBytes, fs.baselineBytes.Load())
}
