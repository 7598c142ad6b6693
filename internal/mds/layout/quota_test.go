package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func newQuotaSchedule(fileCount int) *quotaSchedule {
	files := make([]object.FileID, fileCount)
	for index := range files {
		files[index] = object.FileID(index)
	}
	return &quotaSchedule{
		listFiles: func() []object.FileID { return files },
		isDue:     func(object.FileID, uint64) bool { return true },
	}
}

func TestEachOfFewFilesIsQueriedOnceInEveryTick(t *testing.T) {
	schedule := newQuotaSchedule(3)
	for range 3 {
		require.ElementsMatch(t, []object.FileID{0, 1, 2}, schedule.selectFiles([]object.FileID{1}))
	}
}

func TestQueriesOfManyGrowingFilesAreBoundedAndReachEveryFile(t *testing.T) {
	const fileCount = 25_000
	schedule, isQueried := newQuotaSchedule(fileCount), map[object.FileID]bool{}
	var selected []object.FileID
	for range fileCount/(maxQuotaQueryCount/2) + 1 {
		selected = schedule.selectFiles(selected)
		require.LessOrEqual(t, len(selected), maxQuotaQueryCount)
		require.EqualValues(t, 0, selected[0], "a growing file is queried in every tick")
		for _, file := range selected {
			isQueried[file] = true
		}
	}
	require.Len(t, isQueried, fileCount)
}
