package namespace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkQuotaUsage compares every quota, stored and in memory, with the sum over all inodes.
func (f *fixture) checkQuotaUsage(nameCountsByID map[object.FileID]uint32) {
	settledByID, usedBytesByID := map[quotaID]QuotaAmount{}, map[quotaID]uint64{}
	for id := range nameCountsByID {
		inode := f.requireInode(id)
		settled := settledByID[inode.quota.id]
		settledByID[inode.quota.id] = QuotaAmount{Bytes: settled.Bytes + inode.getSettledCharge().Bytes, FileCount: settled.FileCount + 1}
		usedBytesByID[inode.quota.id] += inode.getCountedBytes(f.leader.Term())
		_, hasKey, err := f.leader.Get(makeUnsettledKey(id))
		require.NoError(f.t, err)
		require.Equal(f.t, inode.quota.unsettledBytes != 0, hasKey, "unsettled key of inode %d", id)
	}
	for id, q := range f.quotas.getAll() {
		var stored quotaRecord
		_, err := readRecord(f.leader, makeQuotaKey(id), &stored)
		require.NoError(f.t, err)
		require.Equal(f.t, *q.record.Load(), stored)
		require.Equal(f.t, settledByID[id], stored.settled)
		require.Equal(f.t, usedBytesByID[id], q.usedBytes.Load())
	}
}

func (f *fixture) createDirectory(parent object.FileID, name string) object.FileID {
	return f.createFile(superuser, parent, name, TypeDirectory, 0o777).ID
}

func (f *fixture) createQuota(name string, limit QuotaAmount) object.FileID {
	directory := f.createDirectory(RootID, name)
	require.NoError(f.t, f.SetQuota(directory, limit))
	require.NoError(f.t, f.scanNewQuotas(f.t.Context()))
	return directory
}

func (f *fixture) setSize(id object.FileID, size uint64) error {
	_, err := f.Update(id, nil, func(inode *Inode) error {
		inode.Size = size
		return nil
	})
	return err
}

func (f *fixture) createSizedFile(directory object.FileID, name string, size uint64) object.FileID {
	id := f.createFile(superuser, directory, name, TypeRegular, 0o644).ID
	require.NoError(f.t, f.setSize(id, size))
	return id
}

func (f *fixture) getQuota(directory object.FileID) Quota {
	for _, quota := range f.ListQuotas() {
		if quota.Directory == directory {
			return quota
		}
	}
	f.t.Fatalf("directory %d has no quota", directory)
	return Quota{}
}

func (f *fixture) moveFile(source, target Location) error {
	_, err := f.Rename(superuser, source, target, nil)
	return err
}

func TestGrowthWritesNoQuotaRecordAndSurvivesRestart(t *testing.T) {
	f := newFixture(t, Config{})
	directory := f.createQuota("project", QuotaAmount{})
	file := f.createSizedFile(directory, "file", 100)
	record := f.quotas.findAt(directory).record.Load()
	require.NoError(t, f.setSize(file, 250))
	require.NoError(t, f.setSize(file, 400))
	require.Same(t, record, f.quotas.findAt(directory).record.Load())
	require.Equal(t, QuotaAmount{Bytes: 400, FileCount: 2}, f.getQuota(directory).Usage)

	f.restart()
	require.True(t, f.getQuota(directory).IsCounting)
	require.NoError(t, f.settleGrowth(t.Context()))
	require.Equal(t, Quota{Directory: directory, Usage: QuotaAmount{Bytes: 400, FileCount: 2}}, f.getQuota(directory))
	f.checkConsistency()
}

func TestLimitsRefuseGrowthUntilSpaceIsReleased(t *testing.T) {
	f := newFixture(t, Config{})
	directory := f.createQuota("project", QuotaAmount{Bytes: 100, FileCount: 3})
	large, small := f.createSizedFile(directory, "large", 90), f.createSizedFile(directory, "small", 9)
	_, _, err := f.Create(superuser, directory, "third", CreateRequest{Type: TypeRegular}, nil)
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.NoError(t, f.CheckWriteQuota(small))
	require.ErrorIs(t, f.CheckQuotaGrowth(new(f.requireInode(small)), 11), syscall.EDQUOT)
	require.NoError(t, f.setSize(small, 20), "stored data is always recorded")
	require.ErrorIs(t, f.CheckWriteQuota(small), syscall.EDQUOT)
	require.NoError(t, f.CheckQuotaGrowth(new(f.requireInode(small)), 0))

	_, err = f.Remove(superuser, directory, "large", nil)
	require.NoError(t, err)
	require.ErrorIs(t, f.CheckWriteQuota(small), syscall.EDQUOT, "an orphan still uses space")
	require.NoError(t, f.Destroy(large, nil))
	require.NoError(t, f.CheckWriteQuota(small))
	require.Equal(t, QuotaAmount{Bytes: 20, FileCount: 2}, f.getQuota(directory).Usage)
}

func TestConcurrentCreatesReachExactlyTheFileLimit(t *testing.T) {
	const creatorCount, fileLimit = 16, 40
	f := newFixture(t, Config{})
	for round := range 100 {
		root := f.createQuota(fmt.Sprint("quota", round), QuotaAmount{FileCount: fileLimit})
		var creators sync.WaitGroup
		start := make(chan struct{})
		for creator := range creatorCount {
			directory := f.createDirectory(root, fmt.Sprint(creator))
			creators.Go(func() {
				<-start
				var err error
				for index := 0; err == nil; index++ {
					_, _, err = f.Create(Credentials{}, directory, fmt.Sprint(index), CreateRequest{Type: TypeRegular}, nil)
				}
			})
		}
		close(start)
		creators.Wait()
		require.EqualValues(t, fileLimit, f.getQuota(root).Usage.FileCount)
	}
}

func TestOnlyFileWithOneLinkMovesBetweenQuotas(t *testing.T) {
	f := newFixture(t, Config{})
	first, second := f.createQuota("first", QuotaAmount{}), f.createQuota("second", QuotaAmount{Bytes: 50})
	f.createSizedFile(first, "single", 40)
	f.createSizedFile(first, "large", 45)
	linked := f.createSizedFile(first, "linked", 1)
	f.createDirectory(first, "directory")
	_, err := f.Link(superuser, linked, first, "alias", nil)
	require.NoError(t, err)

	_, err = f.Link(superuser, linked, second, "alias", nil)
	require.ErrorIs(t, err, syscall.EXDEV)
	require.ErrorIs(t, f.moveFile(Location{first, "linked"}, Location{second, "linked"}), syscall.EXDEV)
	require.ErrorIs(t, f.moveFile(Location{first, "directory"}, Location{RootID, "directory"}), syscall.EXDEV)
	require.ErrorIs(t, f.moveFile(Location{RootID, "first"}, Location{second, "first"}), syscall.EXDEV)
	require.NoError(t, f.moveFile(Location{first, "single"}, Location{second, "single"}))
	require.ErrorIs(t, f.moveFile(Location{first, "large"}, Location{second, "large"}), syscall.EDQUOT)
	require.NoError(t, f.moveFile(Location{RootID, "first"}, Location{f.createDirectory(RootID, "archive"), "first"}))
	require.Equal(t, QuotaAmount{Bytes: 46, FileCount: 4}, f.getQuota(first).Usage)
	require.Equal(t, QuotaAmount{Bytes: 40, FileCount: 2}, f.getQuota(second).Usage)
	f.checkConsistency()
}

func TestQuotasAreDisjointAndEndWithTheirDirectory(t *testing.T) {
	f := newFixture(t, Config{})
	outer := f.createQuota("outer", QuotaAmount{})
	inner := f.createDirectory(outer, "inner")
	file := f.createSizedFile(inner, "file", 7)
	for _, id := range []object.FileID{RootID, inner, file} {
		require.ErrorIs(t, f.SetQuota(id, QuotaAmount{}), ErrInvalidQuota)
	}
	f.RemoveQuota(outer)
	require.NoError(t, f.SetQuota(inner, QuotaAmount{}))
	require.ErrorIs(t, f.moveFile(Location{RootID, "outer"}, Location{inner, "x"}), syscall.EINVAL)
	f.createDirectory(RootID, "moved")
	require.ErrorIs(t, f.moveFile(Location{RootID, "moved"}, Location{inner, "moved"}), syscall.EAGAIN)

	f.createQuota("empty", QuotaAmount{})
	_, err := f.Remove(superuser, RootID, "empty", nil)
	require.NoError(t, err)
	f.restart()
	require.Len(t, f.ListQuotas(), 1)
	require.Equal(t, QuotaAmount{Bytes: 7, FileCount: 2}, f.getQuota(inner).Usage)
}

// runRandomChange makes a change that the namespace may refuse.
func (f *fixture) runRandomChange(random *rand.Rand, directories []object.FileID) {
	pickLocation := func() Location {
		return Location{directories[random.IntN(len(directories))], "file" + strconv.Itoa(random.IntN(20))}
	}
	location, other := pickLocation(), pickLocation()
	inode, err := f.Lookup(superuser, location.Directory, location.Name)
	var orphan object.FileID
	switch choice := random.IntN(10); {
	case err != nil:
		_, _, err = f.Create(superuser, location.Directory, location.Name, CreateRequest{Type: TypeRegular}, nil)
	case choice < 5:
		err = f.setSize(inode.ID, inode.Size*uint64(min(choice, 1))+random.Uint64N(1000))
	case choice < 6:
		_, err = f.Link(superuser, inode.ID, other.Directory, other.Name, nil)
	case choice < 7:
		var result RemoveResult
		result, err = f.Remove(superuser, location.Directory, location.Name, nil)
		orphan = result.Orphan
	default:
		var result RenameResult
		result, err = f.Rename(superuser, location, other, nil)
		orphan = result.Orphan
	}
	assert.Contains(f.t, []error{nil, syscall.EEXIST, syscall.ENOENT, syscall.ESTALE, syscall.EXDEV, syscall.EAGAIN}, err)
	if orphan != 0 {
		assert.NoError(f.t, f.Destroy(orphan, nil))
	}
}

func TestUsageEqualsTreeAfterConcurrentChangesScansAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			f := newFixture(t, Config{CacheCapacity: int(seed % 2)})
			project := f.createDirectory(RootID, "project")
			directories := []object.FileID{project}
			for index := range 12 {
				directories = append(directories, f.createDirectory(directories[index/2], strconv.Itoa(index)))
			}
			for round := range uint64(6) {
				var tasks sync.WaitGroup
				for workerIndex := range uint64(4) {
					tasks.Go(func() {
						random := rand.New(rand.NewPCG(seed, round*4+workerIndex))
						for range 400 {
							f.runRandomChange(random, directories)
						}
					})
				}
				if round == 1 {
					require.NoError(t, f.SetQuota(project, QuotaAmount{}))
				}
				// Odd seeds leave the scan to a later term.
				if round >= 1+seed%2 {
					require.NoError(t, f.scanNewQuotas(t.Context()))
				}
				if round%2 == 0 {
					require.NoError(t, f.settleGrowth(t.Context()))
				}
				tasks.Wait()
				if round == 2 {
					directories = append(directories, RootID, f.createQuota("other", QuotaAmount{}))
				}
				f.checkConsistency()
				f.restart()
			}
			require.NoError(t, f.settleGrowth(t.Context()))
			expected, isCounted := QuotaAmount{}, map[object.FileID]bool{}
			for path, id := range f.checkConsistency() {
				if strings.HasPrefix(path, "/project") && !isCounted[id] {
					isCounted[id] = true
					expected.Bytes += new(f.requireInode(id)).getChargedSize()
					expected.FileCount++
				}
			}
			require.Equal(t, Quota{Directory: project, Usage: expected}, f.getQuota(project))
		})
	}
}

// BenchmarkGrowth appends to the files of one tree, as layout commits do.
func BenchmarkGrowth(b *testing.B) {
	for _, mode := range []string{"none", "deferred", "immediate"} {
		b.Run("quota="+mode, func(b *testing.B) {
			f := newFixture(b, Config{})
			directory := f.createQuota("project", QuotaAmount{})
			if mode == "none" {
				f.RemoveQuota(directory)
			}
			files := make([]object.FileID, 25_000)
			for index := range files {
				files[index] = f.createSizedFile(directory, strconv.Itoa(index), 1<<40)
			}
			// A shrinking file is settled at once, which is the cost without deferral.
			step := uint64(1)
			if mode == "immediate" {
				step = -step
			}
			runDurably(b, f, func(index uint64) error {
				_, err := f.Update(files[index%uint64(len(files))], nil, func(inode *Inode) error {
					inode.Size += step
					return nil
				})
				return err
			})
		})
	}
}

func TestQuotaUsageBeyond64BitsDoesNotWrap(t *testing.T) {
	const size = 1 << 62
	f := newFixture(t, Config{})
	directory := f.createQuota("project", QuotaAmount{})
	var files []object.FileID
	for index := range 5 {
		files = append(files, f.createSizedFile(directory, strconv.Itoa(index), size))
	}
	f.restart()
	require.Equal(t, uint64(math.MaxUint64), f.ListQuotas()[0].Usage.Bytes)
	for _, id := range files[:2] {
		require.NoError(t, f.setSize(id, 0))
	}
	require.Equal(t, uint64(3*size), f.ListQuotas()[0].Usage.Bytes)
}
