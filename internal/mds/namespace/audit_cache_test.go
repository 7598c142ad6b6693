package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestCachedAuditSearchFollowsLinksMovesAndRoots(t *testing.T) {
	f, random := newFixture(t, Config{}), rand.New(rand.NewPCG(1, 2))
	audited := f.createFile(alice, RootID, "audited", TypeDirectory, 0o755).ID
	plain := f.createFile(alice, RootID, "plain", TypeDirectory, 0o755).ID
	moved := f.createFile(alice, plain, "moved", TypeDirectory, 0o755).ID
	file := f.createFile(alice, plain, "first", TypeRegular, 0o644).ID
	movedParent, isRoot, links := plain, false, map[Location]bool{{plain, "first"}: true}
	// An audited name must be rare, or it would hide the others.
	directories := append(slices.Repeat([]object.FileID{plain}, 12), audited, moved)
	for step := range 5000 {
		added := Location{directories[random.IntN(len(directories))], fmt.Sprint("link", step)}
		existing := slices.SortedFunc(maps.Keys(links), func(a, b Location) int { return strings.Compare(a.Name, b.Name) })[random.IntN(len(links))]
		var err error
		switch choice := random.IntN(20); {
		case choice == 0:
			isRoot = !isRoot
			err = f.SetAuditRoot(audited, isRoot)
		case choice == 1:
			_, err = f.Rename(alice, Location{movedParent, "moved"}, Location{audited + plain - movedParent, "moved"}, nil)
			movedParent = audited + plain - movedParent
		case choice < 8:
			_, err = f.Rename(alice, existing, added, nil)
			delete(links, existing)
			links[added] = true
		case random.IntN(2*minCachedLinkCount) < len(links)-1:
			_, err = f.Remove(alice, existing.Directory, existing.Name, nil)
			delete(links, existing)
		default:
			_, err = f.Link(alice, file, added.Directory, added.Name, nil)
			links[added] = true
		}
		require.NoError(t, err)
		expected := isRoot && slices.ContainsFunc(slices.Collect(maps.Keys(links)), func(link Location) bool {
			return link.Directory == audited || link.Directory == moved && movedParent == audited
		})
		require.Equal(t, expected, f.IsAudited(file), "step %d", step)
		path := f.DescribePath(file)
		require.NotContains(t, path, unknownName, "step %d", step)
		require.True(t, !expected || strings.HasPrefix(path, "/audited/"), "path %s at step %d", path, step)
	}
}
