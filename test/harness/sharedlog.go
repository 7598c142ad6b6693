package harness

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// CheckSharedLog lets two hosts append to one file, and requires that every record survives.
// The first host also overwrites bytes 0 to 7 through header after each append.
func CheckSharedLog(t *testing.T, header io.WriterAt, firstLog, secondLog io.WriteCloser, readLog func() string) {
	const recordCount = 300
	var hosts errgroup.Group
	hosts.Go(func() error {
		for index := range recordCount {
			if _, err := fmt.Fprintf(firstLog, "X%06d\n", index); err != nil {
				return err
			}
			if _, err := header.WriteAt(fmt.Appendf(nil, "%08d", index), 0); err != nil {
				return err
			}
		}
		return firstLog.Close()
	})
	hosts.Go(func() error {
		for index := range recordCount {
			if _, err := fmt.Fprintf(secondLog, "Y%06d\n", index); err != nil {
				return err
			}
		}
		return secondLog.Close()
	})
	require.NoError(t, hosts.Wait())
	content := readLog()
	require.Equal(t, recordCount, strings.Count(content, "X"), "records of the first host")
	require.Equal(t, recordCount, strings.Count(content, "Y"), "records of the second host")
}
