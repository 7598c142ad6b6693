package fuse_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRenameNoReplaceSucceedsOnOneHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	for round := range 50 {
		target := fmt.Sprint("target", round)
		var errs [2]error
		for index := range errs {
			writeFile(t, cluster.getPath(index, strconv.Itoa(index)), strconv.Itoa(index))
		}
		var group sync.WaitGroup
		for index := range errs {
			group.Go(func() {
				errs[index] = unix.Renameat2(unix.AT_FDCWD, cluster.getPath(index, strconv.Itoa(index)), unix.AT_FDCWD, cluster.getPath(index, target), unix.RENAME_NOREPLACE)
			})
		}
		group.Wait()
		require.ElementsMatch(t, []error{nil, unix.EEXIST}, errs)
		for index, err := range errs {
			name := target
			if err != nil {
				name = strconv.Itoa(index)
			}
			require.Equal(t, strconv.Itoa(index), readFile(t, cluster.getPath(1-index, name)))
		}
	}
	require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, cluster.getPath(0, "target0"), unix.AT_FDCWD, cluster.getPath(0, "target1"), unix.RENAME_EXCHANGE), unix.EINVAL)
}
