package metastore

import (
	"crypto/tls"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

// readTree returns the content of each file below root, and "" for each directory.
func readTree(t *testing.T, root string) map[string]string {
	t.Helper()
	contentByPath := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		contentByPath[path] = string(content)
		return err
	}))
	return contentByPath
}

func TestOpenRefusesANewerStoreWithoutChangingIt(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	store, err := Open(config)
	require.NoError(t, err)
	_, err = store.AwaitLeadership(newTestContext(t))
	require.NoError(t, err)
	require.NoError(t, store.Close())

	// A newer program has written the last frame.
	logDirectory := store.log.pool.directory
	editSegment(t, logDirectory, 1, func(contents []byte) {
		frames, err := decodeSegment(contents, 1)
		require.NoError(t, err)
		offset := frames[len(frames)-1].offset
		binary.BigEndian.PutUint32(contents[offset+8:], formatversion.Store+1)
		sealFrame(contents[offset:], 1, offset)
	})
	expected := readTree(t, config.Directory)

	_, err = Open(config)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.Equal(t, expected, readTree(t, config.Directory))
}

func TestMemberRefusesAPeerWithAnotherStoreVersion(t *testing.T) {
	receiver := transport{config: &Config{MemberID: 1}}
	err := receiver.checkHello(hello{Version: wireVersion, StoreVersion: formatversion.Store + 1})
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

func TestWaitingMemberNamesAPeerOfAnotherRelease(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startMembers(1)
	waitUntil(t, "the reason names the release", func() bool {
		// Like a real peer, this dials again, because the member closes a connection whose hello is late.
		if connection, err := (&tls.Dialer{Config: c.clientTLS}).DialContext(t.Context(), "tcp", *c.members[1].address.Load()); err == nil {
			defer connection.Close()
			_ = newWireConnection(connection).sendValue(hello{Version: wireVersion - 1, Sender: identity{MemberID: 2}})
		}
		return strings.HasPrefix(c.members[1].store.GetStatus().WaitReason, "member 2 runs another release")
	})
}
