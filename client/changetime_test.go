package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestSaveDoesNotMoveTheChangeTime(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	files, peer := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	file := createFile(t, files, "file")
	writeAt(t, file, []byte("data"), 0)
	written, err := files.Resolve(t.Context(), "file")
	require.NoError(t, err)
	require.True(t, written.ChangeTime.After(file.AttributesAtOpen().ChangeTime))

	require.NoError(t, file.Close())
	saved, err := peer.Resolve(t.Context(), "file")
	require.NoError(t, err)
	require.Equal(t, written.ChangeTime, saved.ChangeTime)
}
