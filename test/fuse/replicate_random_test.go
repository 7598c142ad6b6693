package fuse_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	labelXattrName      = "user.label"
	accessACLXattrName  = "system.posix_acl_access"
	defaultACLXattrName = "system.posix_acl_default"
)

// describeFiles returns the type, attributes, owner, ACLs, content and first name of each file below root.
func describeFiles(t *testing.T, root string) map[string]string {
	descriptionByPath, firstPathByInode := map[string]string{}, map[uint64]string{}
	require.NoError(t, filepath.Walk(root, func(filePath string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		status := info.Sys().(*syscall.Stat_t)
		relativePath, inode := strings.TrimPrefix(filePath, root), status.Ino
		if _, exists := firstPathByInode[inode]; !exists {
			firstPathByInode[inode] = relativePath
		}
		content, _ := os.Readlink(filePath)
		if info.Mode().IsRegular() {
			content = readFile(t, filePath)
		}
		var xattrs [][]byte
		for _, name := range []string{labelXattrName, accessACLXattrName, defaultACLXattrName} {
			value := make([]byte, 256)
			size, _ := unix.Lgetxattr(filePath, name, value)
			xattrs = append(xattrs, value[:max(size, 0)])
		}
		descriptionByPath[relativePath] = fmt.Sprintf("%v %d:%d %d %x %q %s",
			info.Mode(), status.Uid, status.Gid, info.ModTime().UnixNano(), xattrs, content, firstPathByInode[inode])
		return nil
	}))
	return descriptionByPath
}

// changeRandomFile makes one change below root, which may be refused. All files have one size, and many of them one mtime.
func changeRandomFile(random *rand.Rand, root string) {
	pickPath := func() string {
		return filepath.Join(root, []string{"", "a", "b", "a/a"}[random.IntN(4)], []string{"a", "b", "c", "d"}[random.IntN(4)])
	}
	first, second, value := pickPath(), pickPath(), fmt.Appendf(nil, "%08x", random.Uint32())
	switch random.IntN(12) {
	case 0, 1:
		_ = os.Mkdir(first, 0o755)
	case 2:
		_ = os.WriteFile(first, value, 0o644)
	case 3, 4:
		_ = os.WriteFile(first, value, 0o644)
		_ = os.Chtimes(first, time.Time{}, time.Unix(1e9, 0))
	case 5, 6:
		_ = unix.Rename(first, second)
	case 7:
		_ = os.Link(first, second)
	case 8:
		_ = os.Symlink("missing/"+string(value), first)
	case 9:
		_ = os.RemoveAll(first)
	case 10:
		_ = os.Chmod(first, 0o700|fs.FileMode(random.IntN(0o100)))
	default:
		_ = unix.Lsetxattr(first, labelXattrName, value, 0)
	}
}

// changeRandomRights changes an ACL of one existing file in root or, as root, its user or group. The change may be refused.
func changeRandomRights(random *rand.Rand, root string) {
	var paths []string
	_ = filepath.WalkDir(root, func(filePath string, _ fs.DirEntry, err error) error {
		paths = append(paths, filePath)
		return err
	})
	filePath, id := paths[random.IntN(len(paths))], 5000+random.IntN(3)
	// With -n, a change of an entry leaves the mode as it was.
	options := []string{fmt.Sprintf("-nmu:%d:%d", id, random.IntN(8)), fmt.Sprintf("-mg:%d:rx", id), fmt.Sprintf("-dmu:%d:rwx", id), "-b", "-k"}
	switch index := random.IntN(len(options) + 2); {
	case index < len(options):
		_ = exec.Command("setfacl", "-P", options[index], filePath).Run()
	case os.Geteuid() != 0:
	case index == len(options):
		_ = os.Lchown(filePath, id, -1)
	default:
		_ = os.Lchown(filePath, -1, id)
	}
}

func TestEverySuccessfulReplicationLeavesAnEqualDestination(t *testing.T) {
	requireTools(t, "setfacl", "getfacl")
	for seed, kind := range []string{"directory", "cluster"} {
		t.Run(kind, func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(uint64(seed), 1)), startCluster(t, clustertest.Options{MountCount: 1})
			source, parent := c.getPath(0, "project"), t.TempDir()
			arguments := []string{"replicate", "/project", parent + "/replica"}
			if kind == "cluster" {
				parent, arguments = c.getPath(0), []string{"replicate", "/project", "mirrorfs:/replica", "--destination-cluster", c.Directory()}
			}
			runScriptIn(t, parent, "mkdir -p replica spare "+source+"/a/a "+source+"/b")
			c.requireCommand(arguments...)
			runScriptIn(t, parent, "cp -a replica image")
			// A separate generator keeps the sequence of the other changes and faults independent of the tree.
			rightsRandom := rand.New(rand.NewPCG(uint64(seed), 2))
			successCount, revertCount, aclCount := 0, 0, 0
			for step := range 50 {
				for range 8 {
					changeRandomFile(random, source)
				}
				for range 2 {
					changeRandomRights(rightsRandom, source)
				}
				fault := random.IntN(12)
				switch fault {
				case 0, 1, 2, 3:
					// The limit holds a run at its large file, after it has applied any number of other changes.
					writeFile(t, source+"/large", strings.Repeat(fmt.Sprintf("%04d", step), 300<<10))
					killed := startProgram(t, clustertest.GetExecutable(t), append([]string{"--cluster", c.Directory(), "--bandwidth-limit", "1KiB"}, arguments...)...)
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					killed.kill()
					require.NoError(t, os.Remove(source+"/large"))
					continue
				case 4:
					runScriptIn(t, parent, "mv replica swapped; mv spare replica; mv swapped spare")
				case 5:
					runScriptIn(t, parent, "find replica -mindepth 1 -delete")
				case 6, 7:
					for range 4 {
						changeRandomFile(random, parent+"/replica")
					}
					changeRandomRights(rightsRandom, parent+"/replica")
				case 8:
					runScriptIn(t, parent, "rm -r image; cp -a replica image")
				case 9:
					revertCount++
					runScriptIn(t, parent, "find replica -mindepth 1 -delete; cp -a image/. replica")
				}
				hasForeignChanges := fault == 4 || fault == 6 || fault == 7 || fault == 9
				before := describeFiles(t, parent+"/replica")
				if _, err := c.RunCommand(arguments...); err != nil {
					require.True(t, hasForeignChanges, "step %d: %v", step, err)
					require.ErrorContains(t, err, "nothing was changed")
					require.Equal(t, before, describeFiles(t, parent+"/replica"), "step %d", step)
					for line := range strings.Lines(err.Error()) {
						if line, isForeign := strings.CutSuffix(strings.TrimSpace(line), " is not the file that it wrote"); isForeign {
							require.NoError(t, os.RemoveAll(parent+line[strings.LastIndex(line, "/replica/"):]))
						}
					}
					c.requireCommand(arguments...)
				}
				require.Equal(t, describeFiles(t, source), describeFiles(t, parent+"/replica"), "step %d, fault %d", step, fault)
				successCount++
				aclCount += strings.Count(runScriptIn(t, parent, "getfacl -RPsn replica"), "mask::")
			}
			require.Positive(t, successCount)
			require.Positive(t, revertCount)
			require.Positive(t, aclCount)
		})
	}
}

func TestReplicateReadsAReplicaThatThePreviousReleaseHasConfirmed(t *testing.T) {
	c, directory := startCluster(t, clustertest.Options{MountCount: 1}), t.TempDir()
	runScriptIn(t, c.getPath(0), "mkdir project; cd project; echo old >stale; touch -d @1 stale")
	c.replicateProject(directory)
	// This is the state that a run on another disk has left.
	runScriptIn(t, c.getPath(0, "project"), "echo new >stale; touch -d @1 stale; echo new >missing")
	stateName := strings.TrimSpace(runScriptIn(t, c.getPath(0), "ls project/.snapshot"))
	formerName, _, _ := strings.Cut(stateName, "_")
	c.requireCommand("snapshot", "delete", "/project", stateName)
	c.requireCommand("snapshot", "create", "/project", formerName)

	_, err := c.RunCommand("replicate", "/project", directory)
	require.ErrorContains(t, err, "stale is not the file that it wrote")
	require.NoError(t, os.Remove(directory+"/stale"))
	c.replicateProject(directory)
	c.requireReplica(directory)
}
