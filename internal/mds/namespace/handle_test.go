package namespace

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func loadHandleCodec(t testing.TB, leader *metastore.Leader) HandleCodec {
	names, err := New(leader, Config{})
	require.NoError(t, err)
	return names.Handles
}

func TestHandleIsValidOnlyInItsNamespace(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	handle := loadHandleCodec(t, leader).Encode(RootID)
	id, err := loadHandleCodec(t, leader).Decode(handle)
	require.NoError(t, err)
	require.Equal(t, RootID, id)
	_, err = loadHandleCodec(t, metastoretest.NewLeader(t)).Decode(handle)
	require.ErrorIs(t, err, syscall.ESTALE)
}

func TestHandleWithAnyChangedBitIsRefused(t *testing.T) {
	codec := NewHandleCodec(HandleKey{1})
	for bit := range 8 * handleLength {
		handle := codec.Encode(RootID)
		handle[bit/8] ^= 1 << (bit % 8)
		_, err := codec.Decode(handle)
		require.Error(t, err, "bit %d", bit)
	}
}

func BenchmarkDecodeHandle(b *testing.B) {
	codec := NewHandleCodec(HandleKey{1})
	handle := codec.Encode(RootID)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := codec.Decode(handle); err != nil {
			b.Fatal(err)
		}
	}
}
