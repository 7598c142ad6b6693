package client_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func TestUnalignedOverwritesBecomeVisibleInOrder(t *testing.T) {
	const overwriteCount, stride = 2000, 10
	f := newLostReplyFixture(t)
	require.NoError(t, f.files.WriteFile(t.Context(), "file", make([]byte, overwriteCount*stride), 0o644))
	writer := openFile(t, f.files, "file", os.O_RDWR)
	reader := openFile(t, f.peer, "file", os.O_RDONLY)
	order := rand.New(rand.NewPCG(1, 1)).Perm(overwriteCount)
	writeResult := make(chan error, 1)
	go func() {
		var err error
		for _, index := range order {
			_, writeErr := writer.WriteAt([]byte{1}, int64(index*stride))
			err = errors.Join(err, writeErr)
		}
		writeResult <- errors.Join(err, writer.Sync())
	}()
	content := make([]byte, overwriteCount*stride)
	for isSaved := false; !isSaved; {
		isSaved = len(writeResult) > 0
		_, err := reader.ReadAt(content, 0)
		require.NoError(t, err)
		visibleCount := bytes.Count(content, []byte{1})
		missingIndex := slices.IndexFunc(order[:visibleCount], func(index int) bool { return content[index*stride] == 0 })
		require.Equal(t, -1, missingIndex, "%d overwrites are visible", visibleCount)
	}
	require.NoError(t, errors.Join(<-writeResult, writer.Close()))
	require.Equal(t, overwriteCount, bytes.Count(content, []byte{1}))
	requireIdenticalMirrors(t, f.cluster)
}

func TestStreamedAppendsAppearWholeAndOnceThroughRestarts(t *testing.T) {
	const appendCount, appendSize, restartInterval = 60, 600_000, 12
	f, ctx := newLostReplyFixture(t), t.Context()
	restartDue := make(chan struct{}, appendCount)
	var appenders errgroup.Group
	for appenderIndex, files := range []*client.Client{f.files, f.peer} {
		file := openFile(t, files, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		appenders.Go(func() (err error) {
			for index := range appendCount {
				_, writeErr := file.Write(bytes.Repeat([]byte{byte(1 + 2*index + appenderIndex)}, appendSize))
				err = errors.Join(err, writeErr)
				if appenderIndex == 0 && (index+1)%restartInterval == 0 {
					restartDue <- struct{}{}
					err = errors.Join(err, file.Sync())
				}
			}
			return errors.Join(err, file.Close())
		})
	}
	for mirrorIndex := range 2 {
		<-restartDue
		explanation, err := f.cluster.Admin().ExplainFile(ctx, "/log")
		require.NoError(t, err)
		f.cluster.RestartNode(explanation.Mirrors[mirrorIndex].ServerName)
		<-restartDue
		f.cluster.RestartNode("mds0")
	}
	require.NoError(t, appenders.Wait())
	requireIdenticalMirrors(t, f.cluster)

	content, err := f.peer.ReadFile(ctx, "log")
	require.NoError(t, err)
	require.Equal(t, 2*appendCount*appendSize, len(content))
	nextValues := [2]byte{2, 1}
	for appended := range slices.Chunk(content, appendSize) {
		expectedValue := &nextValues[appended[0]%2]
		require.Equal(t, appendSize, bytes.Count(appended, []byte{*expectedValue}), "append of value %d", *expectedValue)
		*expectedValue += 2
	}
}
