package verify

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fakeCluster holds one file. A handle is the name of its server.
type fakeCluster struct {
	set             admin.MirrorSet
	contentByHandle map[string][]byte
	// expiredSet, if not nil, is the first reply of GetMirrors.
	expiredSet *admin.MirrorSet
}

func newFakeCluster(size int, contents ...[]byte) *fakeCluster {
	cluster := &fakeCluster{
		set:             admin.MirrorSet{Size: uint64(size), RequiredMirrorCount: 2, IsVerified: true},
		contentByHandle: make(map[string][]byte),
	}
	for index, content := range contents {
		name := "ds" + strconv.Itoa(index)
		cluster.set.Mirrors = append(cluster.set.Mirrors, admin.MirrorHandle{ServerName: name, Handle: []byte(name)})
		cluster.contentByHandle[name] = content
	}
	return cluster
}

func (c *fakeCluster) GetMirrors(context.Context, object.FileID) (admin.MirrorSet, error) {
	if expiredSet := c.expiredSet; expiredSet != nil {
		c.expiredSet = nil
		return *expiredSet, nil
	}
	return c.set, nil
}

func (c *fakeCluster) ReadMirror(_ context.Context, mirror mirrorio.Mirror, offset uint64, buffer []byte) (int, error) {
	content, exists := c.contentByHandle[string(mirror.Handle)]
	if !exists {
		return 0, nfs3.ErrStale
	}
	return copy(buffer, content[min(offset, uint64(len(content))):]), nil
}

func (c *fakeCluster) SeekContent(context.Context, []mirrorio.Mirror, uint64, bool) (uint64, bool) {
	return 0, false
}

func (c *fakeCluster) Close() {}

// checkFile also returns the concatenation of the visited chunks.
func (c *fakeCluster) checkFile(t *testing.T) (FileResult, []byte) {
	var visited []byte
	verifier := &Verifier{locator: c, reader: c}
	result, err := verifier.CheckFile(t.Context(), 2, func(_ uint64, data []byte) { visited = append(visited, data...) })
	require.NoError(t, err)
	return result, visited
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

func TestIdenticalMirrorsPassAndYieldContent(t *testing.T) {
	for _, size := range []int{0, 1, object.BlockSize, maxChunkSize, 2*maxChunkSize + 5} {
		content := generateContent(size)
		result, visited := newFakeCluster(size, content, content, content).checkFile(t)
		require.Equal(t, FileResult{Size: uint64(size)}, result)
		require.True(t, bytes.Equal(content, visited), "size %d", size)
	}
}

func TestBytesAfterEndOfObjectsAreZeros(t *testing.T) {
	const size = 3 * maxChunkSize
	content := generateContent(10)
	result, visited := newFakeCluster(size, content, content).checkFile(t)
	require.Empty(t, result.Problems)
	require.True(t, bytes.Equal(append(content, make([]byte, size-len(content))...), visited))
}

func TestOneDifferingByteOnThirdMirrorIsFound(t *testing.T) {
	content := generateContent(2 * maxChunkSize)
	damaged := slices.Clone(content)
	damaged[len(damaged)-1] ^= 1
	result, visited := newFakeCluster(len(content), content, content, damaged).checkFile(t)
	require.EqualValues(t, 1, result.DifferingByteCount)
	require.Equal(t, []string{"the mirrors differ in 1 bytes, first at offset 2097151"}, result.Problems)
	require.Len(t, visited, maxChunkSize)
}

func TestFaultyMirrorSetIsReported(t *testing.T) {
	content := generateContent(100)
	for expectedProblem, breakCluster := range map[string]func(*fakeCluster){
		"the mirror on ds1 has 101":     func(c *fakeCluster) { c.contentByHandle["ds1"] = append(slices.Clone(content), 0) },
		"cannot read the mirror on ds0": func(c *fakeCluster) { delete(c.contentByHandle, "ds0") },
		"mirror on ds1 is unavailable":  func(c *fakeCluster) { c.set.Mirrors[1].Handle = nil },
		"mirror is 1, expected 2":       func(c *fakeCluster) { c.set.Mirrors[1].IsExtra = true },
		"is 1, expected 2":              func(c *fakeCluster) { c.set.Mirrors[1].ServerName = "ds0" },
		"is 2, expected 3":              func(c *fakeCluster) { c.set.RequiredMirrorCount = 3 },
	} {
		cluster := newFakeCluster(len(content), content, content)
		breakCluster(cluster)
		result, _ := cluster.checkFile(t)
		require.Contains(t, strings.Join(result.Problems, "\n"), expectedProblem)
	}
}

func TestExpiredHandleIsRenewed(t *testing.T) {
	content := generateContent(100)
	cluster := newFakeCluster(len(content), content, content)
	expiredSet := cluster.set
	expiredSet.Mirrors = slices.Clone(expiredSet.Mirrors)
	expiredSet.Mirrors[0].Handle = []byte("expired")
	cluster.expiredSet = &expiredSet
	result, visited := cluster.checkFile(t)
	require.Empty(t, result.Problems)
	require.Equal(t, content, visited)
}

// expiringLocator returns a new, expired handle of the first mirror in its first expiryCount replies.
type expiringLocator struct {
	*fakeCluster
	expiryCount int
}

func (l *expiringLocator) GetMirrors(ctx context.Context, file object.FileID) (admin.MirrorSet, error) {
	set, err := l.fakeCluster.GetMirrors(ctx, file)
	if l.expiryCount > 0 {
		l.expiryCount--
		set.Mirrors = slices.Clone(set.Mirrors)
		set.Mirrors[0].Handle = []byte(strconv.Itoa(l.expiryCount))
	}
	return set, err
}

func TestSeriesOfExpiriesIsNoProblemUnlessItIsEndless(t *testing.T) {
	content := generateContent(100)
	cluster := newFakeCluster(len(content), content, content)
	for expiryCount, expectedProblemCount := range map[int]int{5: 0, 1 << 30: 1} {
		verifier := &Verifier{locator: &expiringLocator{cluster, expiryCount}, reader: cluster}
		result, err := verifier.CheckFile(t.Context(), 2, nil)
		require.NoError(t, err)
		require.Len(t, result.Problems, expectedProblemCount)
	}
}
