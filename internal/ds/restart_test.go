package ds

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestServerThatReadsDamagedIndexRestartsWithAllObjects(t *testing.T) {
	const objectCount = 200
	s := startServer(t, Config{})
	selectObject := func(index int) []byte {
		s.object.File = object.FileID(index)
		return generateData(byte(index), 16*blockSize)
	}
	for index := range objectCount {
		s.writeObject(0, selectObject(index))
	}
	require.NoError(t, s.stop())
	paths, err := filepath.Glob(filepath.Join(s.config.Directory, "index", "*.sst"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(content) > 4*blockSize {
			content[len(content)/2] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}

	// A compaction may find the damage before a read does, so any call of the first run may fail.
	s = launchServer(t, s.config)
	readAll := func() (err error) {
		if s.control, err = control.Dial(t.Context(), s.config.ControlListener.Addr().String(), testKey.ClientTLSConfig()); err != nil {
			return err
		}
		defer s.control.Close()
		if s.identity, err = s.control.Identify(t.Context()); err != nil {
			return err
		}
		if s.nfs, err = rpc.Dial(t.Context(), s.identity.NFSAddress, rpc.Config{}); err != nil {
			return err
		}
		defer s.nfs.Close()
		if err := s.admitTerm(1); err != nil {
			return err
		}
		for index := range objectCount {
			expected := selectObject(index)
			result, err := s.sendRead(s.signHandle(filehandle.AccessRead, 1), 0, MaxTransferSize)
			if err != nil {
				return err
			}
			require.Equal(t, expected, result.Data)
		}
		return nil
	}
	if readAll() != nil {
		require.Eventually(t, func() bool { return readAll() == nil }, testTimeout, pollInterval)
	}
	require.NoError(t, s.stop())
}

func TestEndedRunIsReplacedOnTheSameStore(t *testing.T) {
	s := startServer(t, Config{})
	require.ErrorIs(t, s.control.EndRun(t.Context(), control.Header{Boot: s.identity.Boot + 1}), control.ErrWrongBoot)
	for range 2 {
		ended := s.identity
		_ = s.control.EndRun(t.Context(), s.getHeader()) // The run may end before its reply.
		<-s.control.Done()
		require.Eventually(t, func() bool {
			client, err := control.Dial(t.Context(), s.config.ControlListener.Addr().String(), testKey.ClientTLSConfig())
			if err == nil {
				defer client.Close()
				s.identity, err = client.Identify(t.Context())
			}
			return err == nil && s.identity.Boot != ended.Boot
		}, testTimeout, pollInterval)
		require.Equal(t, ended.Store, s.identity.Store)
		s.control = s.dialControl()
	}
	require.NoError(t, s.stop())
}
