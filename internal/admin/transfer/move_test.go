package transfer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// movePaths moves within the working directory. The last path is the destination.
func movePaths(t *testing.T, paths ...string) (err error) {
	sources := paths[:len(paths)-1]
	mover, err := NewMover(t.Context(), Location{Local{}, paths[len(sources)]}, sources)
	require.NoError(t, err)
	for _, source := range sources {
		err = errors.Join(err, mover.MovePath(t.Context(), source))
	}
	return err
}

func TestMoveKeepsEarlierSourceOfTheSameName(t *testing.T) {
	createFiles(t, "first/a", "second/a", "target/other")
	require.ErrorContains(t, movePaths(t, "first/a", "second/a", "target"), "another source")
	requireContent(t, "target/a", "first/a")
	requireContent(t, "second/a", "second/a")
}

func TestMoveKeepsSourceInDestination(t *testing.T) {
	for _, paths := range [][]string{{"target/a", "other/a", "target"}, {"other/a", "target/a", "target"}} {
		createFiles(t, "target/a", "other/a")
		require.ErrorContains(t, movePaths(t, paths...), "which is another source")
		requireContent(t, "target/a", "target/a")
		requireContent(t, "other/a", "other/a")
	}
}

func TestMoveDoesNotReplaceFileWithItsOwnLink(t *testing.T) {
	createFiles(t, "results/a", "staging/other")
	absolutePath, err := filepath.Abs("results")
	require.NoError(t, errors.Join(err, os.Symlink(absolutePath, "staging/directory"), os.Symlink("directory/a", "staging/a")))
	require.ErrorContains(t, movePaths(t, "staging/a", "results"), "are the same file")
	requireContent(t, "results/a", "results/a")
	require.NoError(t, movePaths(t, "staging/a", "staging/other"))
}
