package namespace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestTreePagesAreBoundedAndResumeAfterARestart(t *testing.T) {
	f := newFixture(t, Config{})
	expected := map[Location]object.FileID{}
	var cursors []TreeCursor
	for index, fileCount := range []int{3, MaxPageLength + 10, 0, 5} {
		directory := f.createDirectory(RootID, fmt.Sprint(index))
		cursors = append(cursors, TreeCursor{Directory: directory})
		for number := range fileCount {
			name := fmt.Sprint(number)
			expected[Location{directory, name}] = f.createFile(Credentials{}, directory, name, TypeRegular, 0o644).ID
		}
	}
	_, err := f.Remove(Credentials{}, RootID, "2", nil)
	require.NoError(t, err)

	actual := map[Location]object.FileID{}
	var pageLengths []int
	for len(cursors) > 0 {
		pageLength := 0
		cursors, err = f.VisitTreePage(cursors, func(location Location, inode *Inode) {
			actual[location] = inode.ID
			pageLength++
		})
		require.NoError(t, err)
		pageLengths = append(pageLengths, pageLength)
		f.restart()
	}
	require.Equal(t, []int{MaxPageLength, len(expected) - MaxPageLength}, pageLengths)
	require.Equal(t, expected, actual)
}
