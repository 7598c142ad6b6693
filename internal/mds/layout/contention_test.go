package layout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/nfs4"
)

func TestOnlySustainedContentionRedirectsAWriter(t *testing.T) {
	const holder, contender, requestCount = 10, 11, maxConflictCount + 3
	for name, test := range map[string]struct {
		client                recovery.ClientKey
		length                uint64
		interval              time.Duration
		expectedRedirectCount int
	}{
		"quick series":       {contender, 4096, time.Millisecond, 3},
		"retries after hold": {contender, 4096, holdTimeout, 0},
		"whole file":         {contender, nfs4.LengthToEOF, time.Millisecond, 0},
		"holder":             {holder, 4096, time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			entry := &filestate.Entry{File: &recovery.File{Record: recovery.Record{Intent: recovery.Intent{Client: holder}}}}
			now, redirectCount := time.Unix(1, 0), 0
			for range requestCount {
				now = now.Add(test.interval)
				if redirectContendedWriter(entry, test.client, &nfs4.LayoutGetArgs{Length: test.length}, now) {
					redirectCount++
				}
			}
			require.Equal(t, test.expectedRedirectCount, redirectCount)
		})
	}
}
