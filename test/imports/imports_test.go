// Package imports checks that the imports between the source directories run one way.
// The compiler refuses only a cycle between packages.
package imports

import (
	"errors"
	"go/build"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/marrick-sequencing/mirrorfs/"

// layers is in dependency order: outside its tests, a directory imports none that follows it.
var layers = []string{
	"internal/platform",
	"internal/auth",
	"internal/protocol",
	"internal/clientcore",
	"client",
	"internal/fuse",
	"internal/admin",
	"internal/ds",
	"internal/mds",
	"internal/testing",
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	for index, layer := range layers {
		imports := listImports(t, filepath.Join("..", "..", layer))
		require.NotEmpty(t, imports, layer)
		for _, imported := range imports {
			for _, higherLayer := range layers[index+1:] {
				require.False(t, strings.HasPrefix(imported+"/", modulePrefix+higherLayer+"/"), "%s imports %s", layer, imported)
			}
		}
	}
}

// listImports returns the imports of the packages at and below root.
func listImports(t *testing.T, root string) (imports []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		found, err := build.ImportDir(path, 0)
		if _, hasNoSource := errors.AsType[*build.NoGoError](err); hasNoSource {
			return nil
		}
		imports = append(imports, found.Imports...)
		return err
	}))
	return imports
}
