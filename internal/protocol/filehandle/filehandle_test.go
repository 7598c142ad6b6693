package filehandle

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const testStore object.StoreID = 77

var testHandle = Handle{Object: object.ID{File: 1, Serial: 2}, Epoch: 3, Boot: 4, MinimumLength: 5, FileSize: object.MaxLength, Access: AccessPartial}

func TestVerifyReturnsTheSignedHandle(t *testing.T) {
	key := clusterkey.Generate()
	encoded := NewSigner(key).Sign(testStore, testHandle)
	require.LessOrEqual(t, len(encoded), 64)
	handle, err := NewSigner(key).Verify(testStore, encoded)
	require.NoError(t, err)
	require.Equal(t, testHandle, handle)
}

func TestEveryChangedBitIsRefused(t *testing.T) {
	signer := NewSigner(clusterkey.Generate())
	encoded := signer.Sign(testStore, testHandle)
	for bitIndex := range 8 * Size {
		changed := slices.Clone(encoded)
		changed[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := signer.Verify(testStore, changed)
		require.Error(t, err, "bit %d", bitIndex)
	}
}

func TestHandleIsBoundToStoreAndKey(t *testing.T) {
	signer := NewSigner(clusterkey.Generate())
	encoded := signer.Sign(testStore, testHandle)
	_, err := signer.Verify(testStore+1, encoded)
	require.ErrorIs(t, err, ErrBadSignature)
	_, err = NewSigner(clusterkey.Generate()).Verify(testStore, encoded)
	require.Error(t, err)
}

func FuzzVerify(f *testing.F) {
	signer := NewSigner(clusterkey.Generate())
	f.Add(signer.Sign(testStore, testHandle))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if handle, err := signer.Verify(testStore, encoded); err == nil {
			require.Equal(t, testHandle, handle, "accepted a filehandle that was never signed")
		}
	})
}

func BenchmarkSign(b *testing.B) {
	signer := NewSigner(clusterkey.Generate())
	b.ReportAllocs()
	for b.Loop() {
		signer.Sign(testStore, testHandle)
	}
}

func BenchmarkVerify(b *testing.B) {
	signer := NewSigner(clusterkey.Generate())
	encoded := signer.Sign(testStore, testHandle)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := signer.Verify(testStore, encoded); err != nil {
			b.Fatal(err)
		}
	}
}

func TestHandleIsValidUntilItsSecretIsRetired(t *testing.T) {
	key, path := clusterkey.Generate(), filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, key.Save(path))
	signer := NewSigner(key)
	encoded := signer.Sign(testStore, testHandle)
	for _, step := range []clusterkey.RotationStep{clusterkey.StepAdd, clusterkey.StepActivate, clusterkey.StepRetire} {
		_, err := clusterkey.Rotate(path, step)
		require.NoError(t, err)
		require.NoError(t, key.Reload(path))
		_, err = signer.Verify(testStore, encoded)
		require.Equal(t, step == clusterkey.StepRetire, err != nil, "step %s: %v", step, err)
		_, err = signer.Verify(testStore, signer.Sign(testStore, testHandle))
		require.NoError(t, err)
	}
}

func TestSignedSequenceIsValidOnlyForItsNumberStoreAndBoot(t *testing.T) {
	signer := NewSigner(clusterkey.Generate())
	signed := signer.SignSequence(testStore, 4, 100)
	require.True(t, signer.IsValidSequence(testStore, 4, signed))
	require.False(t, signer.IsValidSequence(testStore+1, 4, signed))
	require.False(t, signer.IsValidSequence(testStore, 5, signed))
	signed.Number++
	require.False(t, signer.IsValidSequence(testStore, 4, signed))
}
