package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	hotPath = "reference"
	// hotReaderCount readers justify two extra mirrors.
	hotReaderCount = 128
)

// hotFile is a file that hotReaderCount clients have open.
type hotFile struct {
	*harness.Cluster
	t       *testing.T
	writer  *client.Client
	content []byte
	readers []*client.Client
	files   []*client.File
	// addresses maps the index of a reader to the server that its latest layout prefers.
	addresses sync.Map
}

func startHotFile(t *testing.T, options clustertest.Options, size int) *hotFile {
	h := &hotFile{Cluster: harness.Start(t, options), t: t, content: harness.GenerateData(1, size)}
	h.writer = h.NewClient(client.Options{})
	require.NoError(t, h.writer.WriteFile(harness.NewContext(t), hotPath, h.content, 0o644))
	for index := range hotReaderCount {
		reader := h.NewClient(client.Options{Trace: client.Trace{
			LayoutGranted: func(event client.LayoutEvent) { h.addresses.Store(index, event.MirrorAddresses[0]) },
		}})
		file, err := reader.Open(harness.NewContext(t), hotPath)
		require.NoError(t, err)
		h.readers, h.files = append(h.readers, reader), append(h.files, file)
	}
	return h
}

// readBlocks has each reader check one block.
func (h *hotFile) readBlocks() {
	h.t.Helper()
	reads, ctx := errgroup.WithContext(harness.NewContext(h.t))
	for index, file := range h.files {
		reads.Go(func() error { return h.checkBlock(ctx, file, index*len(h.content)/hotReaderCount) })
	}
	require.NoError(h.t, reads.Wait())
}

func (h *hotFile) checkBlock(ctx context.Context, file *client.File, offset int) error {
	block := make([]byte, object.BlockSize)
	if _, err := file.ReadAtContext(ctx, block, int64(offset)); err != nil {
		return err
	}
	if !bytes.Equal(block, h.content[offset:][:len(block)]) {
		return fmt.Errorf("wrong bytes at offset %d", offset)
	}
	return nil
}

func (h *hotFile) listExtras() (extras []admin.Mirror) {
	for _, mirror := range h.ExplainFile(hotPath).Mirrors {
		if mirror.Role == "extra, complete" {
			extras = append(extras, mirror)
		}
	}
	return extras
}

// readUntilSpread reads until there are extraCount extra mirrors, and each mirror has its share of the readers.
func (h *hotFile) readUntilSpread(extraCount int) {
	h.t.Helper()
	harness.WaitUntil(h.t, "the readers are spread over the extra mirrors", func() bool {
		h.readBlocks()
		readerCounts := map[any]int{}
		for _, address := range h.addresses.Range {
			readerCounts[address]++
		}
		for _, count := range readerCounts {
			if count < hotReaderCount/len(readerCounts)*3/4 {
				return false
			}
		}
		return len(h.listExtras()) == extraCount && len(readerCounts) == 2+extraCount
	})
}

func (h *hotFile) waitForObjectCount(expected uint64) {
	h.t.Helper()
	harness.WaitUntil(h.t, fmt.Sprintf("the online servers hold %d objects", expected), func() bool {
		var count uint64
		for _, server := range h.GetStatus().DataServers {
			if server.IsOnline {
				count += server.ObjectCount
			}
		}
		return count == expected
	})
}

func TestWriteWithdrawsExtraMirrors(t *testing.T) {
	t.Parallel()
	h := startHotFile(t, clustertest.Options{DataServerCount: 5}, 4*mebibyte)
	h.readUntilSpread(2)
	id := h.ExplainFile(hotPath).File
	h.RequireMirrors(id, h.content)
	output, err := h.RunCommand("verify", "/")
	require.NoError(t, err, output)

	ctx := harness.NewContext(t)
	file, err := h.writer.OpenFile(ctx, hotPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	h.content = harness.GenerateData(2, len(h.content))
	_, err = file.WriteAtContext(ctx, h.content, 0)
	require.NoError(t, errors.Join(err, file.SyncContext(ctx)))
	require.Len(t, h.ExplainFile(hotPath).Mirrors, 2)
	h.waitForObjectCount(2)
	for index, reader := range h.readers {
		h.files[index], err = reader.Open(ctx, hotPath)
		require.NoError(t, err)
	}
	h.readBlocks()

	require.NoError(t, file.CloseContext(ctx))
	h.readUntilSpread(2)
	h.RequireMirrors(id, h.content)
	require.NoError(t, h.ReadEvents().CheckRepairOrder())
	require.Zero(t, h.GetStatus().CompletedRepairCount)
}

func TestLostExtraMirrorIsReplacedWithoutRepair(t *testing.T) {
	t.Parallel()
	h := startHotFile(t, clustertest.Options{DataServerCount: 5}, 4*mebibyte)
	h.readUntilSpread(2)
	lost := h.listExtras()[0]
	h.DestroyNode(lost.ServerName)
	harness.WaitUntil(t, "the lost mirror is dropped", func() bool {
		h.readBlocks()
		return !slices.Contains(h.listExtras(), lost)
	})
	h.readUntilSpread(2)
	require.Equal(t, "clean", h.ExplainFile(hotPath).State)
	require.Zero(t, h.GetStatus().CompletedRepairCount)
}

func TestExtraMirrorsExpireAfterRestart(t *testing.T) {
	t.Parallel()
	h := startHotFile(t, clustertest.Options{DataServerCount: 4, ExtraMirrorTimeout: 3 * time.Second}, 4*mebibyte)
	h.readUntilSpread(2)
	h.RestartMDS()
	h.waitForObjectCount(2)
	require.Len(t, h.ExplainFile(hotPath).Mirrors, 2)
	h.readBlocks()
}

// Five percent of the capacity is 20 MiB, which is enough for one extra mirror.
func TestExtraMirrorsStayWithinTheirSpace(t *testing.T) {
	t.Parallel()
	h := startHotFile(t, clustertest.Options{DataServerCount: 4, DataServerCapacityBytes: 100 * mebibyte}, 12*mebibyte)
	h.readUntilSpread(1)
	require.Len(t, h.ExplainFile(hotPath).Mirrors, 3)
}

// The readers start before the length is verified, and all of them get the source.
func TestReadersOfOpenFileGetExtraMirrorsAfterClose(t *testing.T) {
	t.Parallel()
	h := startHotFile(t, clustertest.Options{DataServerCount: 4}, mebibyte)
	ctx := harness.NewContext(t)
	file, err := h.writer.OpenFile(ctx, hotPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAtContext(ctx, harness.GenerateData(2, 4*mebibyte), mebibyte)
	require.NoError(t, errors.Join(err, file.SyncContext(ctx)))
	h.readBlocks()
	require.NoError(t, file.CloseContext(ctx))
	h.readUntilSpread(2)
}
