package metastore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedDatabaseReadStopsTheStore(t *testing.T) {
	key := []byte("key")
	for name, read := range map[string]func(*Leader) error{
		"Get": func(leader *Leader) error {
			_, _, err := leader.Get(key)
			return err
		},
		"Scan": func(leader *Leader) error { return leader.Scan(key, nil, func(_, _ []byte) bool { return true }) },
		"GetSorted": func(leader *Leader) error {
			return leader.GetSorted([][]byte{key}, func(int, []byte) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			store, leader := openTestLeader(t, buildTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && isFailing.Load() {
					return syscall.EIO
				}
				return nil
			}))))
			require.NoError(t, leader.database.engine.Set(key, key, pebble.NoSync))
			require.NoError(t, leader.database.engine.Flush())
			isFailing.Store(true)
			require.ErrorIs(t, read(leader), ErrNotLeader)
			<-store.Done()
			require.ErrorIs(t, store.Err(), syscall.EIO)
		})
	}
}
