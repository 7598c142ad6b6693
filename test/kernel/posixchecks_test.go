package kernel

import (
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// posixChecks run inside a guest, in an empty working directory on the mount.
var posixChecks = map[string]func(*testing.T){
	"Permissions":           checkPermissions,
	"Links":                 checkLinks,
	"FIFO":                  checkFIFO,
	"Rename":                checkRename,
	"ExclusiveCreate":       checkExclusiveCreate,
	"Append":                checkAppend,
	"Truncate":              checkTruncate,
	"SparseFile":            checkSparseFile,
	"AllocateAndSeek":       checkAllocateAndSeek,
	"MemoryMap":             checkMemoryMap,
	"OpenUnlinkedFile":      checkOpenUnlinkedFile,
	"FileSystemStatus":      checkFileSystemStatus,
	"UserXAttrs":            checkUserXattrs,
	"ArbitraryNames":        checkArbitraryNames,
	"ModifyTimeOrder":       checkModifyTimeOrder,
	"PreservedModifyTime":   checkPreservedModifyTime,
	"ReopenedWhileReadOpen": checkReopenedWhileReadOpen,
}

// dropCaches makes the next access reach the servers.
func dropCaches(t *testing.T) {
	t.Helper()
	require.NoError(t, os.WriteFile(dropCachesPath, []byte("1"), 0))
}

func writeTestFile(t *testing.T, name, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(name, []byte(content), 0o644))
}

func openTestFile(t *testing.T, name string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(name, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func writeAt(t *testing.T, file *os.File, offset int64, data string) {
	t.Helper()
	_, err := file.WriteAt([]byte(data), offset)
	require.NoError(t, err)
}

// requireStoredContent reads name with O_DIRECT, which bypasses the page cache.
func requireStoredContent(t *testing.T, name, expected string) {
	t.Helper()
	file := openTestFile(t, name, os.O_RDONLY|unix.O_DIRECT)
	data := make([]byte, len(expected)+1)
	count, err := unix.Pread(int(file.Fd()), data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	requireEqualBytes(t, []byte(expected), data[:count], name)
}

// getServerAttributes bypasses the attribute cache.
func getServerAttributes(t *testing.T, name string) (attributes unix.Statx_t) {
	t.Helper()
	require.NoError(t, unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_FORCE_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &attributes))
	return attributes
}

func getModifyTime(t *testing.T, name string) int64 {
	t.Helper()
	modifyTime := getServerAttributes(t, name).Mtime
	return time.Unix(modifyTime.Sec, int64(modifyTime.Nsec)).UnixNano()
}

// runAsUser runs action with id as the file system user and group of the thread.
func runAsUser(t *testing.T, id int, action func()) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setID := func(id int) {
		require.NoError(t, unix.Setfsgid(id))
		require.NoError(t, unix.Setfsuid(id))
	}
	setID(id)
	defer setID(0)
	action()
}

func checkPermissions(t *testing.T) {
	const owner, other = 1001, 1002
	require.NoError(t, os.Chmod(".", fs.ModeSticky|0o777))
	runAsUser(t, owner, func() {
		require.NoError(t, os.WriteFile("private", []byte("secret"), 0o600))
		require.NoError(t, os.WriteFile("read-only", []byte("created"), 0o444))
		require.ErrorIs(t, os.WriteFile("read-only", nil, 0), syscall.EACCES)
		require.ErrorIs(t, os.Chown("private", other, -1), syscall.EPERM)
		file := openTestFile(t, "revoked", os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Chmod(0))
		writeAt(t, file, 0, "still open")
		require.NoError(t, file.Truncate(5))
		require.NoError(t, file.Close())
	})
	runAsUser(t, other, func() {
		_, err := os.ReadFile("private")
		require.ErrorIs(t, err, syscall.EACCES)
		require.ErrorIs(t, os.Chmod("private", 0o666), syscall.EPERM)
		require.ErrorIs(t, os.Remove("private"), syscall.EPERM)
		requireStoredContent(t, "read-only", "created")
	})
	requireStoredContent(t, "revoked", "still")
	attributes := getServerAttributes(t, "private")
	require.Equal(t, []uint32{owner, owner, unix.S_IFREG | 0o600}, []uint32{attributes.Uid, attributes.Gid, uint32(attributes.Mode)})
	require.NoError(t, os.Chown("private", other, other))
	runAsUser(t, other, func() { requireStoredContent(t, "private", "secret") })
}

func checkLinks(t *testing.T) {
	writeTestFile(t, "original", "content")
	require.NoError(t, os.Mkdir("directory", 0o755))
	require.NoError(t, os.Link("original", "directory/link"))
	require.NoError(t, os.Symlink("directory/link", "symbolic"))
	require.EqualValues(t, 2, getServerAttributes(t, "original").Nlink)
	require.Equal(t, getServerAttributes(t, "original").Ino, getServerAttributes(t, "directory/link").Ino)
	require.NoError(t, os.Remove("original"))
	require.EqualValues(t, 1, getServerAttributes(t, "directory/link").Nlink)
	requireStoredContent(t, "symbolic", "content")
}

func checkFIFO(t *testing.T) {
	require.NoError(t, unix.Mkfifo("fifo", 0o644))
	written := startCall(func() error { return os.WriteFile("fifo", []byte("reads"), 0) })
	data, err := os.ReadFile("fifo")
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.Equal(t, "reads", string(data))
}

func checkRename(t *testing.T) {
	writeTestFile(t, "result", "old")
	reader := openTestFile(t, "result", os.O_RDONLY)
	writeTestFile(t, "result.tmp", "new")
	require.NoError(t, os.Rename("result.tmp", "result"))
	requireStoredContent(t, "result", "new")
	dropCaches(t)
	data := make([]byte, 3)
	_, err := reader.ReadAt(data, 0)
	require.NoError(t, err)
	require.Equal(t, "old", string(data))

	require.NoError(t, os.MkdirAll("parent/child", 0o755))
	require.NoError(t, os.Mkdir("empty", 0o755))
	require.ErrorIs(t, unix.Rename("empty", "parent"), syscall.ENOTEMPTY)
	require.NoError(t, unix.Rename("parent", "empty"))
	require.DirExists(t, "empty/child")
}

func checkExclusiveCreate(t *testing.T) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := os.OpenFile("lock", flags, 0o640)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = os.OpenFile("lock", flags, 0o640)
	require.ErrorIs(t, err, syscall.EEXIST)
	attributes := getServerAttributes(t, "lock")
	require.EqualValues(t, unix.S_IFREG|0o640, attributes.Mode)
	require.Equal(t, attributes.Ctime, attributes.Mtime, "the create verifier must not replace the mtime")
}

func checkAppend(t *testing.T) {
	var expected string
	for index := range 10 {
		file := openTestFile(t, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		line := strconv.Itoa(index) + "\n"
		_, err := file.WriteString(line)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		expected += line
	}
	requireStoredContent(t, "log", expected)
}

func checkTruncate(t *testing.T) {
	file := openTestFile(t, "file", os.O_RDWR|os.O_CREATE)
	writeAt(t, file, 0, "0123456789")
	require.NoError(t, file.Truncate(4))
	require.NoError(t, file.Truncate(8))
	requireStoredContent(t, "file", "0123\x00\x00\x00\x00")
	writeAt(t, file, 6, "abc")
	require.NoError(t, file.Sync())
	requireStoredContent(t, "file", "0123\x00\x00abc")
	require.NoError(t, file.Truncate(0))
	writeAt(t, file, 1, "x")
	require.NoError(t, file.Close())
	requireStoredContent(t, "file", "\x00x")
	writeTestFile(t, "file", "y")
	requireStoredContent(t, "file", "y")

	// The reader keeps the read layout of the file across both truncates.
	openTestFile(t, "file", os.O_RDONLY)
	requireStoredContent(t, "file", "y")
	require.NoError(t, os.Truncate("file", 3))
	requireStoredContent(t, "file", "y\x00\x00")
	require.NoError(t, os.Truncate("file", 2))
	requireStoredContent(t, "file", "y\x00")
}

func checkSparseFile(t *testing.T) {
	const holeSize = 5 << 30
	file := openTestFile(t, "sparse", os.O_RDWR|os.O_CREATE)
	writeAt(t, file, holeSize, "end")
	require.NoError(t, file.Sync())
	require.EqualValues(t, holeSize+3, getServerAttributes(t, "sparse").Size)
	dropCaches(t)
	data := make([]byte, 6)
	_, err := file.ReadAt(data, holeSize-3)
	require.NoError(t, err)
	require.Equal(t, "\x00\x00\x00end", string(data))
	// The verification after the checks would read the whole hole.
	require.NoError(t, os.Remove("sparse"))
}

func checkAllocateAndSeek(t *testing.T) {
	const dataOffset, size = 2 << 20, 4 << 20
	file := openTestFile(t, "allocated", os.O_RDWR|os.O_CREATE)
	writeAt(t, file, 0, "start")
	err := unix.Fallocate(int(file.Fd()), 0, 0, size)
	if os.Getenv(protocolVariable) == "4.1" {
		require.ErrorIs(t, err, unix.EOPNOTSUPP)
		return
	}
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 1))
	require.EqualValues(t, size, getServerAttributes(t, "allocated").Size)
	holeOffset, err := file.Seek(0, unix.SEEK_HOLE)
	require.NoError(t, err)
	require.EqualValues(t, 4096, holeOffset)

	// Neither write is flushed or committed.
	for _, offset := range []int64{dataOffset, size} {
		writeAt(t, file, offset, "data")
		foundOffset, err := file.Seek(offset, unix.SEEK_DATA)
		require.NoError(t, err)
		require.Equal(t, offset, foundOffset)
	}
}

func checkMemoryMap(t *testing.T) {
	expected := generateBytes(1, 300*kibibyte)
	file := openTestFile(t, "mapped", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Truncate(int64(len(expected))))
	memory, err := unix.Mmap(int(file.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	copy(memory, expected)
	require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
	require.NoError(t, unix.Munmap(memory))
	requireStoredContent(t, "mapped", string(expected))
}

func checkOpenUnlinkedFile(t *testing.T) {
	file := openTestFile(t, "temporary", os.O_RDWR|os.O_CREATE)
	require.NoError(t, os.Remove("temporary"))
	writeAt(t, file, 0, "scratch")
	require.NoError(t, file.Sync())
	requireStoredContent(t, "/proc/self/fd/"+strconv.Itoa(int(file.Fd())), "scratch")
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries, "an unlinked file needs no .nfs name")
}

func checkFileSystemStatus(t *testing.T) {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(".", &status))
	require.Positive(t, status.Bavail)
	require.GreaterOrEqual(t, status.Blocks, status.Bavail)
	require.Positive(t, status.Ffree)
	require.EqualValues(t, 255, status.Namelen)
	writeTestFile(t, "file", "x")
	require.GreaterOrEqual(t, getServerAttributes(t, "file").Blksize, uint32(64*kibibyte))
}

func checkUserXattrs(t *testing.T) {
	const name = "user.sample"
	writeTestFile(t, "file", "")
	require.ErrorIs(t, unix.Setxattr("file", name, nil, unix.XATTR_REPLACE), syscall.ENODATA)
	require.NoError(t, unix.Setxattr("file", name, []byte("NA12878"), unix.XATTR_CREATE))
	require.ErrorIs(t, unix.Setxattr("file", name, nil, unix.XATTR_CREATE), syscall.EEXIST)
	buffer := make([]byte, 64)
	length, err := unix.Getxattr("file", name, buffer)
	require.NoError(t, err)
	require.Equal(t, "NA12878", string(buffer[:length]))
	length, err = unix.Listxattr("file", buffer)
	require.NoError(t, err)
	require.Equal(t, "system.nfs4_acl\x00"+name+"\x00", string(buffer[:length]))
	require.NoError(t, unix.Removexattr("file", name))
	_, err = unix.Getxattr("file", name, buffer)
	require.ErrorIs(t, err, syscall.ENODATA)
}

func checkArbitraryNames(t *testing.T) {
	names := []string{" ", "-n", "a\nb", "\x01", "\xff\xfe", "é", "e\u0301", `back\slash`, "A", "a", "...", strings.Repeat("n", 255)}
	for _, name := range names {
		writeTestFile(t, name, name)
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	var listed []string
	for _, entry := range entries {
		listed = append(listed, entry.Name())
		requireStoredContent(t, entry.Name(), entry.Name())
	}
	require.ElementsMatch(t, names, listed)
	require.ErrorIs(t, os.Mkdir(strings.Repeat("n", 256), 0o755), syscall.ENAMETOOLONG)
}

// checkModifyTimeOrder reads the times last, so that a late layout commit would reorder them.
func checkModifyTimeOrder(t *testing.T) {
	const fileCount = 50
	for index := range fileCount {
		writeTestFile(t, strconv.Itoa(index), "output")
	}
	modifyTimes := make([]int64, fileCount)
	for index := range modifyTimes {
		modifyTimes[index] = getModifyTime(t, strconv.Itoa(index))
	}
	require.IsIncreasing(t, modifyTimes)
	writeAt(t, openTestFile(t, "0", os.O_WRONLY), 0, "O")
	require.Greater(t, getModifyTime(t, "0"), slices.Max(modifyTimes))
}

func checkPreservedModifyTime(t *testing.T) {
	expected := time.Date(2001, 2, 3, 4, 5, 6, 123456789, time.UTC)
	file := openTestFile(t, "source", os.O_WRONLY|os.O_CREATE)
	writeAt(t, file, 0, "content")
	require.NoError(t, os.Chtimes("source", expected, expected))
	require.NoError(t, file.Close())
	output, err := exec.Command("cp", "-p", "source", "copy").CombinedOutput()
	require.NoError(t, err, "%s", output)
	unix.Sync()
	for _, name := range []string{"source", "copy"} {
		require.Equal(t, expected.UnixNano(), getModifyTime(t, name), name)
		requireStoredContent(t, name, "content")
	}
}

// checkReopenedWhileReadOpen keeps a read layout while other descriptors rewrite the file.
func checkReopenedWhileReadOpen(t *testing.T) {
	writeTestFile(t, "file", "0")
	reader := openTestFile(t, "file", os.O_RDONLY|unix.O_DIRECT)
	for index := range 10 {
		expected := strconv.Itoa(index)
		writeTestFile(t, "file", expected)
		data := make([]byte, 1)
		_, err := reader.ReadAt(data, 0)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}
