package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// treePair is one random tree, on a local disk for GNU's commands and in a cluster for those of mirrorfs.
type treePair struct {
	t             *testing.T
	random        *rand.Rand
	local, remote transfer.Location
	paths         []string
}

func newTreePair(t *testing.T, files *client.Client, seed uint64) *treePair {
	return &treePair{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		local:  transfer.Location{FileSystem: transfer.Local{}, Path: t.TempDir()},
		remote: transfer.Location{FileSystem: transfer.NewRemote(files), Path: fmt.Sprint("/", seed)},
	}
}

// generateTree uses few names, so that they collide. No symbolic link leads out of root.
func (p *treePair) generateTree(root string, depth int, modifyTime time.Time) {
	require.NoError(p.t, os.Mkdir(path.Join(p.local.Path, root), 0o755))
	p.paths = append(p.paths, root)
	for _, name := range []string{"a", "b", "c"} {
		relativePath := root + "/" + name
		localPath := path.Join(p.local.Path, relativePath)
		switch kind := p.random.IntN(8); {
		case kind < 3 && depth > 0:
			p.generateTree(relativePath, depth-1, modifyTime)
			continue
		case kind == 3:
			linkText := strings.Repeat("../", p.random.IntN(strings.Count(relativePath, "/"))) + []string{"a", "b", "c", "a/b"}[p.random.IntN(4)]
			require.NoError(p.t, os.Symlink(linkText, localPath))
			require.NoError(p.t, p.local.FileSystem.SetAttributes(p.t.Context(), localPath, transfer.Permissions{Mode: fs.ModeSymlink}, transfer.Times{Modify: modifyTime}))
		case kind == 4:
			continue
		case kind == 5 && p.linkFile(relativePath):
		default:
			require.NoError(p.t, os.WriteFile(localPath, []byte(relativePath), 0o644))
			require.NoError(p.t, os.Chtimes(localPath, modifyTime, modifyTime))
		}
		p.paths = append(p.paths, relativePath)
	}
}

// linkFile reports whether it has made relativePath another name of a regular file in the same tree.
func (p *treePair) linkFile(relativePath string) bool {
	other := p.choosePath()
	info, err := os.Lstat(path.Join(p.local.Path, other))
	require.NoError(p.t, err)
	return info.Mode().IsRegular() && other[0] == relativePath[0] && os.Link(path.Join(p.local.Path, other), path.Join(p.local.Path, relativePath)) == nil
}

func (p *treePair) choosePath() string { return p.paths[p.random.IntN(len(p.paths))] }

func (p *treePair) uploadTree() {
	require.NoError(p.t, copyLocations(p.t.Context(), transfer.Options{IsArchive: true}, p.local, p.remote))
}

func (p *treePair) getRemoteLocations(paths ...string) (locations []transfer.Location) {
	for _, relativePath := range paths {
		locations = append(locations, transfer.Location{FileSystem: p.remote.FileSystem, Path: p.remote.Path + "/" + relativePath})
	}
	return locations
}

func (p *treePair) runGNUCommand(name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Dir = p.local.Path
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// describeContents maps each path below root to its type and content.
func (p *treePair) describeContents(root transfer.Location) map[string]string {
	ctx, contentByPath := p.t.Context(), map[string]string{}
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		for info, err := range root.FileSystem.ListDirectory(ctx, root.Path+pending[0]) {
			require.NoError(p.t, err)
			relativePath, content := pending[0]+"/"+info.Name(), ""
			switch info.Mode().Type() {
			case fs.ModeDir:
				pending = append(pending, relativePath)
			case fs.ModeSymlink:
				content, err = root.FileSystem.Readlink(ctx, root.Path+relativePath)
			default:
				file, openErr := root.FileSystem.Open(ctx, root.Path+relativePath, os.O_RDONLY, 0)
				require.NoError(p.t, openErr)
				data, readErr := io.ReadAll(file)
				content, err = string(data), errors.Join(readErr, file.Close())
			}
			require.NoError(p.t, err)
			contentByPath[relativePath] = info.Mode().Type().String()[:1] + content
		}
	}
	return contentByPath
}

// copyLocations copies recursively. The last location is the destination.
func copyLocations(ctx context.Context, options transfer.Options, locations ...transfer.Location) (pathErr error) {
	options.IsRecursive, options.ReportError = true, func(err error) { pathErr = errors.Join(pathErr, err) }
	_, err := transfer.Copy(ctx, locations[:len(locations)-1], locations[len(locations)-1], options)
	return errors.Join(pathErr, err)
}

func moveLocations(ctx context.Context, locations ...transfer.Location) error {
	var sources []string
	for _, source := range locations[:len(locations)-1] {
		sources = append(sources, source.Path)
	}
	mover, err := transfer.NewMover(ctx, locations[len(sources)], sources)
	if err != nil {
		return err
	}
	for _, source := range sources {
		err = errors.Join(err, mover.MovePath(ctx, source))
	}
	return err
}

// runSeeds gives each seed its own treePair in one cluster.
func runSeeds(t *testing.T, seedCount uint64, run func(*testing.T, *treePair)) {
	files := clustertest.Start(t, clustertest.Options{}).NewClient(client.Options{})
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, newTreePair(t, files, seed)) })
	}
}

// compareResults requires GNU's tree after a success. Beyond GNU's refusals,
// it allows those that protect a source, and that of a destination that is a loop of symbolic links.
func (p *treePair) compareResults(expectedErr, actualErr error) {
	switch {
	case actualErr == nil:
		require.NoError(p.t, expectedErr)
		require.Equal(p.t, p.describeContents(p.local), p.describeContents(p.remote))
	case expectedErr == nil:
		require.Regexp(p.t, "are the same file|another source|too many levels", actualErr.Error())
	}
}

func TestMoveAgreesWithGNU(t *testing.T) {
	t.Parallel()
	runSeeds(t, 150, func(t *testing.T, p *treePair) {
		p.generateTree("tree", 2, time.Now())
		p.uploadTree()
		var paths []string
		for range 2 + p.random.IntN(2) {
			paths = append(paths, p.choosePath()+[]string{"", "", "", "", "/", "/.", "/c"}[p.random.IntN(7)])
		}
		t.Log(paths, p.describeContents(p.local))
		expectedErr, actualErr := p.runGNUCommand("mv", paths...), moveLocations(t.Context(), p.getRemoteLocations(paths...)...)
		p.compareResults(expectedErr, actualErr)
		if expectedErr != nil {
			require.Equal(t, p.describeContents(p.local), p.describeContents(p.remote))
		}
	})
}

func TestArchiveCopyAgreesWithGNU(t *testing.T) {
	t.Parallel()
	runSeeds(t, 150, func(t *testing.T, p *treePair) {
		p.generateTree("source", 2, time.Now())
		paths := []string{p.choosePath() + []string{"", "", "/", "/.", "/c"}[p.random.IntN(5)]}
		p.generateTree("target", 2, time.Now())
		p.uploadTree()
		destination := p.choosePath()
		// GNU's flag also replaces a link that is the destination itself, which cp(1) otherwise follows.
		flags := []string{"-a", "--remove-destination"}
		if info, err := os.Stat(path.Join(p.local.Path, destination)); err == nil && !info.IsDir() {
			flags = flags[:1]
		}
		paths = append(paths, destination)
		before := p.describeContents(p.local)
		t.Log(paths, before)
		actualErr := copyLocations(t.Context(), transfer.Options{IsArchive: true}, p.getRemoteLocations(paths...)...)
		p.compareResults(p.runGNUCommand("cp", slices.Concat(flags, paths)...), actualErr)
		after := p.describeContents(p.remote)
		for relativePath, content := range before {
			require.Contains(t, after, relativePath)
			if strings.HasPrefix(relativePath, "/source") && strings.HasPrefix(destination, "target") {
				require.Equal(t, content, after[relativePath])
			}
		}
	})
}

func TestResumedCopyAgreesWithGNU(t *testing.T) {
	t.Parallel()
	runSeeds(t, 100, func(t *testing.T, p *treePair) {
		p.generateTree("source", 2, time.Now().Add(-time.Hour))
		p.generateTree("target", 2, time.Now().Add(-2*time.Hour))
		p.uploadTree()
		before, locations := p.describeContents(p.local), p.getRemoteLocations("source/.", "target")
		t.Log(before)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var remainingCount atomic.Int64
		remainingCount.Store(1 + p.random.Int64N(3))
		_ = copyLocations(ctx, transfer.Options{IsArchive: true, ParallelFileCount: 1 + p.random.IntN(3), ReportProgress: func(int) {
			if remainingCount.Add(-1) == 0 {
				interrupt()
			}
		}}, locations...) // The resumption reports the same conflicts.
		interrupted := p.describeContents(p.remote)
		for relativePath, content := range before {
			require.Contains(t, []string{content, before[strings.Replace(relativePath, "/target", "/source", 1)]}, interrupted[relativePath], relativePath)
			require.Contains(t, interrupted, relativePath)
		}
		actualErr := copyLocations(t.Context(), transfer.Options{IsArchive: true, IsUpdate: true}, locations...)
		require.Equal(t, p.runGNUCommand("cp", "-a", "--remove-destination", "source/.", "target") == nil, actualErr == nil, actualErr)
		require.Equal(t, p.describeContents(p.local), p.describeContents(p.remote))
	})
}
