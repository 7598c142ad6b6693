package workload

import (
	"bytes"
	"compress/flate"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// oddBlockSize is a multiple neither of a word nor of the chunk size of fakeMirrors.
const oddBlockSize = 1003

func buildData(source content, versions ...uint32) []byte {
	data := make([]byte, len(versions)*source.blockSize)
	for index, version := range versions {
		source.fillBlock(data[index*source.blockSize:][:source.blockSize], index, version)
	}
	return data
}

// fakeMirrors holds the bytes on which all mirrors agree.
type fakeMirrors struct {
	data   []byte
	result verify.FileResult
}

func (m fakeMirrors) CheckFile(_ context.Context, _ object.FileID, visit func(uint64, []byte)) (verify.FileResult, error) {
	offset := 0
	for chunk := range slices.Chunk(m.data, 700) {
		visit(uint64(offset), chunk)
		offset += len(chunk)
	}
	return m.result, nil
}

func (fakeMirrors) Close() {}

func TestCheckerCountsWrongBytes(t *testing.T) {
	file := &File{content: newContent(1, "/a", oddBlockSize), versions: []uint32{1, 4, 3}}
	saved, size := buildData(file.content, 1, 4, 3), file.getSize()
	flipped, withOldVersion := slices.Clone(saved), buildData(file.content, 1, 2, 3)
	flipped[size-1] ^= 1
	for _, test := range []struct {
		name                               string
		mirrors                            fakeMirrors
		expectedWrongBytes, expectedErrors uint64
	}{
		{"correct", fakeMirrors{saved, verify.FileResult{Size: size}}, 0, 0},
		{"flipped bit", fakeMirrors{flipped, verify.FileResult{Size: size}}, 1, 0},
		{"lost overwrite", fakeMirrors{withOldVersion, verify.FileResult{Size: size}}, countDifferences(saved, withOldVersion), 0},
		{"lost append", fakeMirrors{saved[:2*oddBlockSize], verify.FileResult{Size: 2 * oddBlockSize}}, oddBlockSize, 0},
		{"mirrors differ", fakeMirrors{nil, verify.FileResult{Size: size, DifferingByteCount: 5, Problems: []string{"differ"}}}, 5, 1},
		{"no readable mirror", fakeMirrors{nil, verify.FileResult{Size: size, Problems: []string{"unreadable"}}}, size, 1},
		{"one mirror missing", fakeMirrors{saved, verify.FileResult{Size: size, Problems: []string{"missing"}}}, 0, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			checker := &Checker{test.mirrors}
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			for _, findings := range []Findings{checker.checkFile(t.Context(), "/a", file), checker.checkSample(ctx, "/a", file)} {
				require.Equal(t, test.expectedWrongBytes, findings.WrongByteCount)
				require.Equal(t, test.expectedErrors, findings.ErrorCount)
			}
		})
	}
}

func TestContentDoesNotRepeatAcrossSeedsFilesBlocksAndVersions(t *testing.T) {
	var data []byte
	for _, source := range []content{newContent(1, "/a", oddBlockSize), newContent(2, "/a", oddBlockSize), newContent(1, "/b", oddBlockSize)} {
		data = slices.Concat(data, buildData(source, 1, 1, 1, 1), buildData(source, 2, 2, 2, 2))
	}
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = compressor.Write(data)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(data))
}

func BenchmarkFillBlock(b *testing.B) {
	source, block := newContent(1, "/a", object.BlockSize), make([]byte, object.BlockSize)
	b.SetBytes(object.BlockSize)
	for b.Loop() {
		source.fillBlock(block, 1, 1)
	}
}
