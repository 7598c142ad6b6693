package scenarios

import (
	"slices"
	"testing"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const reorderedWriteCount = 64

// reorderedWrites describes reorderedWriteCount adjacent writes from offset on, to a file of one mebibyte.
type reorderedWrites struct {
	offset, writeSize int
	// isOnBothMirrors selects the writes that also reach the fenced mirror.
	isOnBothMirrors func(index int) bool
}

// loseMirrorAfterReorderedWrites is loseFencedMirror with writes. It returns the content of the lost mirror.
func (c *cluster) loseMirrorAfterReorderedWrites(writes reorderedWrites) []byte {
	content := generateData(1, mebibyte)
	c.loseFencedMirror(slices.Clone(content), unsavedWrites{writeEarly: func(fenced, unfenced []harness.Mirror) {
		allData := generateData(2, reorderedWriteCount*writes.writeSize)
		for index := range reorderedWriteCount {
			offset, data := writes.offset+index*writes.writeSize, allData[index*writes.writeSize:][:writes.writeSize]
			c.WriteMirrors(unfenced, uint64(offset), data)
			if writes.isOnBothMirrors(index) {
				c.WriteMirrors(fenced, uint64(offset), data)
				content = append(content, make([]byte, max(0, offset+len(data)-len(content)))...)
				copy(content[offset:], data)
			}
		}
	}})
	return content
}

func TestSavedDataSurvivesReorderedWrites(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]reorderedWrites{
		"late overwrite":  {0, 4 * kibibyte, func(index int) bool { return index != 2 && index < 50 }},
		"early overwrite": {0, 4 * kibibyte, func(index int) bool { return index < 5 || index == 60 }},
		"late appends":    {mebibyte, 8 * kibibyte, func(index int) bool { return index < 5 || index == 60 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			c.requireIntact(contentByPath{"file": c.loseMirrorAfterReorderedWrites(writes)})
		})
	}
}

// Expected failure: see journal/undo-log-drops-needed-entries.md.
func TestSavedDataSurvivesArbitraryWriteOrder(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]reorderedWrites{
		"scattered overwrites": {0, 4 * kibibyte, func(index int) bool { return index%2 == 0 }},
		"unaligned append":     {mebibyte, 5000, func(index int) bool { return index != 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			c.loseMirrorAfterReorderedWrites(writes)
			c.requireBlockedByRevokedWrites()
			t.Skip("known issue: the file waits for accept-unsaved, which keeps the revoked writes")
		})
	}
}
