package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

func TestKeyRotationUnderLoadCausesNoError(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	oldKey, err := clusterkey.Load(s.keyPath)
	require.NoError(t, err)
	oldKeyPath := filepath.Join(s.directory, "old.key")
	require.NoError(t, oldKey.Save(oldKeyPath))

	// These two files hold layouts that the old secret has signed.
	ctx, files := s.newContext(), s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, files.WriteFile(ctx, "/reference", make([]byte, 16<<20), 0o644))
	reference, err := files.Open(ctx, "/reference")
	require.NoError(t, err)
	output, err := files.Create(ctx, "/output")
	require.NoError(t, err)
	var expectedOutput []byte
	useOpenFiles := func(line string, offset int64) {
		_, err := reference.ReadAt(make([]byte, 100), offset)
		require.NoError(t, err)
		_, err = output.Write([]byte(line))
		require.NoError(t, err)
		require.NoError(t, output.Sync())
		expectedOutput = append(expectedOutput, line...)
	}
	useOpenFiles("start", 0)

	var load errgroup.Group
	var isDone atomic.Bool
	load.Go(func() (err error) {
		for index := 0; err == nil && !isDone.Load(); index++ {
			err = files.WriteFile(ctx, fmt.Sprint("/file", index%50), fmt.Append(nil, index), 0o644)
		}
		return err
	})
	for index, step := range []string{"add", "activate", "retire"} {
		s.mustRunCommand("rotate-key", step)
		s.mustRunCommand("status")
		s.reloadServers()
		useOpenFiles(step, int64(index+1)*5<<20)
	}
	isDone.Store(true)
	require.NoError(t, load.Wait())
	require.NoError(t, output.Close())
	requireContent(t, files, "/output", expectedOutput)
	s.mustRunCommand("wait", "--timeout", "60s")
	s.mustRunCommand("verify", "/output")

	message, err := s.runCommand("status", "--key-file", oldKeyPath)
	require.Error(t, err)
	require.Contains(t, message, "does not have this cluster key")
	info, err := os.Stat(s.keyPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}

// The retirement closes the control connections, which is no failure of a data server.
func TestKeyRetirementRepairsNoFileWithANewLayout(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startTwoDataServers()
	rotateKey := func(step string) {
		s.mustRunCommand("rotate-key", step)
		s.reloadServers()
	}
	rotateKey("add")
	rotateKey("activate")
	output, err := s.connectAsRoot(trustedHost, s.nfsAddresses...).Create(s.newContext(), "/output")
	require.NoError(t, err)
	_, err = output.Write([]byte("saved"))
	require.NoError(t, errors.Join(err, output.Sync()))

	rotateKey("retire")
	time.Sleep(time.Second) // Each data server gets several probes.
	encoded, err := s.runCommand("explain", "--json", "/output")
	require.NoError(t, err)
	var explanation admin.Explanation
	require.NoError(t, json.Unmarshal([]byte(encoded), &explanation))
	require.Empty(t, explanation.History)
	require.NoError(t, output.Close())
}
