package namespace

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

var (
	superuser = Credentials{}
	alice     = Credentials{UID: 1000, GID: 100, Groups: []uint32{200}}
	bob       = Credentials{UID: 1001, GID: 101}
)

// fixture is a Namespace that a test can restart.
type fixture struct {
	*Namespace
	t         testing.TB
	config    Config
	directory string
	store     *metastore.Store
}

func newFixture(t testing.TB, config Config) *fixture {
	f := &fixture{t: t, config: config, directory: t.TempDir()}
	f.open()
	return f
}

func (f *fixture) open() {
	store, leader := metastoretest.OpenLeader(f.t, f.directory)
	opened, err := New(leader, f.config)
	require.NoError(f.t, err)
	if f.Namespace != nil {
		opened.hashBitCount = f.hashBitCount
	}
	f.store, f.Namespace = store, opened
}

func (f *fixture) close() {
	require.NoError(f.t, f.leader.WaitDurable(f.t.Context()))
	require.NoError(f.t, f.store.Close())
}

func (f *fixture) restart() {
	f.close()
	f.open()
}

func (f *fixture) createFile(caller Credentials, directory object.FileID, name string, fileType FileType, mode uint32) Inode {
	f.t.Helper()
	request := CreateRequest{Type: fileType, Attributes: Attributes{Mode: &mode}, SymlinkTarget: "target"}
	inode, _, err := f.Create(caller, directory, name, request, nil)
	require.NoError(f.t, err)
	return inode
}

func (f *fixture) requireInode(id object.FileID) Inode {
	f.t.Helper()
	inode, err := f.GetInode(id)
	require.NoError(f.t, err)
	return inode
}

func TestEveryFileTypeSurvivesRestart(t *testing.T) {
	f := newFixture(t, Config{})
	requestsByName := map[string]CreateRequest{
		"regular":   {Type: TypeRegular},
		"exclusive": {Type: TypeRegular, Verifier: &[8]byte{1, 2, 3}, Attributes: Attributes{ModifyTime: &Timestamp{true, -5}}},
		"directory": {Type: TypeDirectory},
		"block":     {Type: TypeBlockDevice, Device: Device{8, 1}},
		"character": {Type: TypeCharacterDevice, Device: Device{1, 3}},
		"symlink":   {Type: TypeSymlink, SymlinkTarget: "../\xff"},
		"socket":    {Type: TypeSocket},
		"fifo":      {Type: TypeFIFO},
	}
	expectedByName := map[string]Inode{}
	for name, request := range requestsByName {
		inode, _, err := f.Create(superuser, RootID, name, request, nil)
		require.NoError(t, err)
		require.Equal(t, request.Device, inode.Device)
		expectedByName[name] = inode
	}
	f.restart()
	for name, expected := range expectedByName {
		actual, err := f.ResolvePath(name)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.Equal(t, [8]byte{1, 2, 3}, expectedByName["exclusive"].Verifier)
	require.EqualValues(t, -5, expectedByName["exclusive"].ModifyTime)
	require.EqualValues(t, len(requestsByName)+1, f.GetFileCount())
	target, err := f.ReadSymlink(expectedByName["symlink"].ID)
	require.NoError(t, err)
	require.Equal(t, "../\xff", target)
	_, err = f.ReadSymlink(RootID)
	require.ErrorIs(t, err, syscall.EINVAL)
}

func TestNamesAreArbitraryBytes(t *testing.T) {
	f := newFixture(t, Config{})
	for name, expected := range map[string]error{
		"\xff\xfe\n": nil, "...": nil, strings.Repeat("x", 255): nil,
		strings.Repeat("x", 256): syscall.ENAMETOOLONG,
		"":                       syscall.EINVAL, ".": syscall.EINVAL, "..": syscall.EINVAL, "a/b": syscall.EINVAL, "a\x00": syscall.EINVAL,
	} {
		_, _, err := f.Create(alice, RootID, name, CreateRequest{Type: TypeRegular}, nil)
		require.Equal(t, expected, err, "create %q", name)
		_, err = f.Lookup(alice, RootID, name)
		require.Equal(t, expected, err, "look up %q", name)
	}
}

func TestTimestampsIncreaseAcrossRestartWithEarlierClock(t *testing.T) {
	wallTime := time.Unix(2_000_000_000, 0)
	f := newFixture(t, Config{ReadClock: func() time.Time { return wallTime }})
	var previous int64
	for _, name := range []string{"a", "b", "c"} {
		modifyTime := f.createFile(alice, RootID, name, TypeRegular, 0o644).ModifyTime
		require.Greater(t, modifyTime, previous)
		previous = f.Now()
		require.Greater(t, previous, modifyTime)
		wallTime = wallTime.Add(-maxClockLead / 5)
		f.restart()
	}
	wallTime = wallTime.Add(4 * time.Hour)
	require.Equal(t, wallTime.UnixNano(), f.Now())
}

func TestNewerFormatIsRefused(t *testing.T) {
	leader := metastoretest.NewLeader(t)
	var batch metastore.Batch
	batch.Set([]byte(superblockKey), xdr.Marshal(xdr.Func(func(c *xdr.Codec) { xdr.Uint32(c, new(uint32(formatversion.Namespace+1))) })))
	leader.Submit(&batch)
	_, err := New(leader, Config{})
	require.ErrorContains(t, err, fmt.Sprint("format version ", formatversion.Namespace+1))
}

func TestMirrorCountIsInherited(t *testing.T) {
	f := newFixture(t, Config{DefaultMirrorCount: 2})
	directory := f.createFile(alice, RootID, "important", TypeDirectory, 0o755)
	_, err := f.Update(directory.ID, nil, func(inode *Inode) error { inode.MirrorCount = 3; return nil })
	require.NoError(t, err)
	child := f.createFile(alice, directory.ID, "child", TypeDirectory, 0o755)
	require.EqualValues(t, 3, f.createFile(alice, child.ID, "file", TypeRegular, 0o644).MirrorCount)
	require.EqualValues(t, 2, f.createFile(alice, RootID, "file", TypeRegular, 0o644).MirrorCount)
}

func TestUpdateSubmitsBatchOnlyOnSuccess(t *testing.T) {
	f := newFixture(t, Config{})
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o644)
	for _, changeError := range []error{syscall.EIO, nil} {
		var batch metastore.Batch
		batch.Set([]byte("z"), nil)
		_, err := f.Update(file.ID, &batch, func(inode *Inode) error { inode.Size = 7; return changeError })
		require.Equal(t, changeError, err)
		if changeError == nil {
			file.Size, file.Change = 7, file.Change+1
		}
		require.Equal(t, file, f.requireInode(file.ID))
		_, found, err := f.leader.Get([]byte("z"))
		require.NoError(t, err)
		require.Equal(t, changeError == nil, found)
	}
}
