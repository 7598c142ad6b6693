package fuse_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestWriteHonorsAppendModeOfItsCall(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can be sure to read the system calls of other processes")
	}
	cluster := startCluster(t, clustertest.Options{})
	openOnHost := func(mountIndex int, name string, flags int) *os.File {
		file, err := os.OpenFile(cluster.getPath(mountIndex, name), flags|os.O_CREATE|os.O_SYNC, 0o644)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		return file
	}
	for name, test := range map[string]struct {
		openFlags, writeFlags int
		offset                int64
		expected              string
	}{
		"append":                         {os.O_WRONLY, unix.RWF_APPEND, 0, "first,remote,LOCAL,remote,LOCAL,"},
		"cached append":                  {os.O_RDWR, unix.RWF_APPEND, 0, "first,remote,LOCAL,remote,LOCAL,"},
		"overwrite at the old end":       {os.O_WRONLY, 0, 6, "first,LOCAL,,remote,"},
		"disabled append":                {os.O_WRONLY | os.O_APPEND, unix.RWF_NOAPPEND, 0, "LOCAL,remote,remote,"},
		"disabled append at the old end": {os.O_WRONLY | os.O_APPEND, unix.RWF_NOAPPEND, 6, "first,LOCAL,,remote,"},
	} {
		t.Run(name, func(t *testing.T) {
			writeFile(t, cluster.getPath(0, name), "first,")
			local := openOnHost(0, name, test.openFlags)
			remote := openOnHost(1, name, os.O_WRONLY|os.O_APPEND)
			for range 2 {
				_, err := remote.WriteString("remote,")
				require.NoError(t, err)
				_, err = unix.Pwritev2(int(local.Fd()), [][]byte{[]byte("LOCAL,")}, test.offset, test.writeFlags)
				if test.writeFlags == unix.RWF_NOAPPEND && errors.Is(err, unix.EOPNOTSUPP) {
					t.Skip("RWF_NOAPPEND needs Linux 6.9")
				}
				require.NoError(t, err)
			}
			require.Equal(t, test.expected, readFile(t, cluster.getPath(0, name)))
			require.Equal(t, test.expected, readFile(t, cluster.getPath(1, name)))
		})
	}

	t.Run("split append returns a short count", func(t *testing.T) {
		const recordLength, recordCount = 3000, 20
		local := openOnHost(0, "log", os.O_RDWR)
		_, err := unix.FcntlInt(local.Fd(), unix.F_SETFL, unix.O_APPEND)
		require.NoError(t, err)
		stopPath := t.TempDir() + "/stop"
		remote := startProgram(t, "bash", "-ec", `until [ -e "$1" ]; do printf ,; done >>"$0"`, cluster.getPath(1, "log"), stopPath)
		waitUntil(t, "the other host appends", func() bool { return statFile(t, cluster.getPath(1, "log")).Size > 0 })
		var records []string
		for index := range recordCount {
			record := strings.Repeat(string(rune('a'+index%26)), recordLength)
			count, err := unix.Write(int(local.Fd()), []byte(record))
			require.NoError(t, err)
			records = append(records, record[:count])
		}
		require.NoError(t, os.WriteFile(stopPath, nil, 0o644))
		require.NoError(t, remote.waitForExit())
		content := readFile(t, cluster.getPath(1, "log"))
		for index, record := range records {
			var isWhole bool
			content, isWhole = strings.CutPrefix(strings.TrimLeft(content, ","), record)
			require.True(t, isWhole, "the %d bytes of write %d are not contiguous", len(record), index)
		}
		require.Empty(t, strings.TrimLeft(content, ","))
	})
}
