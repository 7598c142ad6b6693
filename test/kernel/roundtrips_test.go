package kernel

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var requestCountPattern = regexp.MustCompile(`(?m)^\s+([A-Z_]+): (\d+) `)

// countRequests returns the number of requests of each kind that action causes on the guest's only NFS mount.
func (m *mount) countRequests(action func()) map[string]int {
	counts := map[string]int{}
	addCounts := func(sign int) {
		for _, match := range requestCountPattern.FindAllSubmatch(m.guest.readFile(m.t, "/proc/self/mountstats"), -1) {
			count, err := strconv.Atoi(string(match[2]))
			require.NoError(m.t, err)
			counts[string(match[1])] += sign * count
		}
	}
	addCounts(-1)
	action()
	addCounts(1)
	return counts
}

// checkSmallFileRoundTrips guards against replies that make Linux send further requests.
func checkSmallFileRoundTrips(t *testing.T, g *guest) {
	const fileCount, size = 100, 4 * kibibyte
	m := g.mountNewCluster(t, clustertest.Options{})
	data := generateBytes(11, size)
	for _, workload := range []struct {
		name          string
		maxRoundTrips int
		accessFile    func(name string)
	}{
		{"create, write, close", 4, func(name string) { g.writeFile(t, m.directory+"/a"+name, data) }},
		{"create, write, fsync, close", 3, func(name string) {
			file := m.openFile("b"+name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
			require.NoError(t, file.WriteAndSync(0, data))
			require.NoError(t, file.Close())
		}},
		{"open, read, close", 2, func(name string) {
			file := m.openFile("a"+name, unix.O_RDONLY|unix.O_DIRECT)
			_, err := file.Read(0, size)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}},
	} {
		// Linux omits the LAYOUTGET from the OPEN of a file with cached pages.
		g.dropPageCache(t)
		counts := m.countRequests(func() {
			for index := range fileCount {
				workload.accessFile(strconv.Itoa(index))
			}
		})
		metadataRequestCount, summary := 0, ""
		for kind, count := range counts {
			if count > 0 {
				summary += fmt.Sprintf(" %s=%d", kind, count)
			}
			if kind != "READ" && kind != "WRITE" && kind != "COMMIT" {
				metadataRequestCount += count
			}
		}
		t.Logf("%s, %d files:%s", workload.name, fileCount, summary)
		// The division drops requests that a mount needs only once, such as GETDEVICEINFO.
		require.LessOrEqual(t, metadataRequestCount/fileCount, workload.maxRoundTrips, workload.name)
	}
}

func TestSmallFileNeedsFewRoundTrips(t *testing.T) {
	runOnVersions(t, toolVersions, checkSmallFileRoundTrips)
}
