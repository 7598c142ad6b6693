package filestate

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestRecordCacheReturnsOnlyTheLatestRecordOfAFile(t *testing.T) {
	const operationCount = 8 * recordSlotCount
	random := rand.New(rand.NewPCG(1, 0))
	cache := new(recordCache)
	latestByID := map[object.FileID][]byte{}
	hitCount := 0
	for version := range uint64(operationCount) {
		id := object.FileID(random.IntN(recordSlotCount))
		if cached := cache.findRecord(id); cached != nil {
			require.Equal(t, latestByID[id], cached, "file %d", id)
			hitCount++
		}
		small := binary.BigEndian.AppendUint64(nil, version)
		latestByID[id] = [][]byte{small, nil, make([]byte, maxCachedRecordBytes+1)}[random.IntN(3)]
		cache.setRecord(id, latestByID[id])
	}
	require.Greater(t, hitCount, operationCount/10)
}
