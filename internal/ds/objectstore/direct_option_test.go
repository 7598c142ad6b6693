package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

type descriptorFile struct {
	vfs.File
	descriptor uintptr
}

func (f descriptorFile) Fd() uintptr { return f.descriptor }

func TestDirectOpenDropsCachedPagesIfDirectIOIsRefused(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(mountSmallXFSDisk(t), "segment"), os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(generateData(1, blockSize))
	require.NoError(t, err)
	// This is FS_APPEND_FL, with which F_SETFL refuses all flags that lack O_APPEND.
	const appendOnlyFlag = 0x20
	require.NoError(t, unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, appendOnlyFlag))
	isCached := func() bool {
		var statistics unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &statistics, 0); err != nil {
			t.Skipf("cachestat is unavailable: %v", err)
		}
		return statistics.Cache > 0
	}
	require.True(t, isCached())
	directOption{}.Apply(descriptorFile{descriptor: file.Fd()})
	require.False(t, isCached())
}
