package compatibility

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	maxArchiveBytes = 512 << 10
	holeBytes       = 64 << 10
)

func writeArchive(t *testing.T, archivePath, directory string) {
	t.Helper()
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, errors.Join(archive.Close(), compressor.Close()))
	require.LessOrEqual(t, compressed.Len(), maxArchiveBytes)
	require.NoError(t, os.WriteFile(archivePath, compressed.Bytes(), 0o644))
}

func extractArchive(t *testing.T, archivePath, directory string) {
	t.Helper()
	compressed, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	archive := tar.NewReader(decompressor)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), "archive entry %q", header.Name)
		path := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
		} else {
			writeSparseFile(t, path, archive, header.Size)
		}
	}
}

// writeSparseFile leaves holes for the zeros of preallocated logs.
func writeSparseFile(t *testing.T, path string, content io.Reader, size int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	require.NoError(t, err)
	buffer, zeros := make([]byte, holeBytes), make([]byte, holeBytes)
	for offset := int64(0); offset < size; offset += holeBytes {
		chunk := buffer[:min(holeBytes, size-offset)]
		_, err := io.ReadFull(content, chunk)
		require.NoError(t, err)
		if !bytes.Equal(chunk, zeros[:len(chunk)]) {
			_, err = file.WriteAt(chunk, offset)
			require.NoError(t, err)
		}
	}
	require.NoError(t, errors.Join(file.Truncate(size), file.Close()))
}
