package undelete

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// singlePageTrash lists fixed entries.
type singlePageTrash struct {
	admin.Trash
	entries, tombstones []admin.TrashEntry
}

func (s singlePageTrash) ListTrash(_ context.Context, position admin.TrashPosition) ([]admin.TrashEntry, error) {
	if position.After.DeletionTime != 0 {
		return nil, nil
	}
	if position.ListsTombstones {
		return s.tombstones, nil
	}
	return s.entries, nil
}

func TestSeriesOfDeletionsEndsAtAPause(t *testing.T) {
	for expectedSecond, secondByPath := range map[int64]map[string]int64{
		1000: {"/tree/lock": 939, "/tree/a": 1000, "/tree/b": 1060, "/tree": 1100},
		2000: {"/tree/a": 2000, "/tree": 2001, "/tree/after-recreation": 5000},
		5000: {"/tree/a": 2000, "/tree/b": 5000, "/tree/c": 5001},
	} {
		var trash singlePageTrash
		for path, second := range secondByPath {
			trash.entries = append(trash.entries, admin.TrashEntry{TrashKey: admin.TrashKey{Path: []byte(path), DeletionTime: second * int64(time.Second)}})
		}
		selection, err := findLatestSeries(t.Context(), trash, "/tree", "/tree")
		require.NoError(t, err)
		require.Equal(t, expectedSecond, selection.start/int64(time.Second))
	}
}

func TestTombstonesContinueASeriesButSelectNone(t *testing.T) {
	makeEntries := func(seconds ...int64) (entries []admin.TrashEntry) {
		for _, second := range seconds {
			entries = append(entries, admin.TrashEntry{TrashKey: admin.TrashKey{Path: []byte("/tree/file"), DeletionTime: second * int64(time.Second)}})
		}
		return entries
	}
	trash := singlePageTrash{entries: makeEntries(900, 1000, 1100), tombstones: makeEntries(1050, 5000)}
	selection, err := findLatestSeries(t.Context(), trash, "/tree", "/tree")
	require.NoError(t, err)
	require.Equal(t, [2]int64{1000, 1100}, [2]int64{selection.start / int64(time.Second), selection.end / int64(time.Second)})
	_, err = findLatestSeries(t.Context(), singlePageTrash{tombstones: trash.tombstones}, "/tree", "/tree")
	require.ErrorIs(t, err, admin.ErrNotFound)
}
