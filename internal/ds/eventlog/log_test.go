package eventlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func readEpochs(t *testing.T, directory string) []object.Epoch {
	events, err := ReadEvents(directory)
	require.NoError(t, err)
	var epochs []object.Epoch
	for _, event := range events {
		epochs = append(epochs, event.Epoch)
	}
	return epochs
}

func TestRotationKeepsTheNewestEventsInOrder(t *testing.T) {
	directory := t.TempDir()
	writer := NewWriter(directory)
	defer writer.Close()
	writer.maxFileBytes = 1
	for epoch := range object.Epoch(5) {
		require.NoError(t, writer.Append(Event{Kind: KindRepairFence, Epoch: epoch}))
	}
	require.Equal(t, []object.Epoch{3, 4}, readEpochs(t, directory))
}

func TestIncompleteLineIsDiscarded(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, FileName), []byte(`{"version":1,"epoch":1}`+"\n"+`{"vers`), 0o600))
	require.Equal(t, []object.Epoch{1}, readEpochs(t, directory))
	writer := NewWriter(directory)
	defer writer.Close()
	require.NoError(t, writer.Append(Event{Epoch: 2}))
	require.Equal(t, []object.Epoch{1, 2}, readEpochs(t, directory))
}

func TestNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, FileName), []byte(`{"version":2}`+"\n"), 0o600))
	_, err := ReadEvents(directory)
	require.ErrorContains(t, err, "format version 2")
}
