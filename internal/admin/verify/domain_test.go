package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMirrorsInOneFailureDomainAreAProblem(t *testing.T) {
	content := generateContent(10)
	cluster := newFakeCluster(len(content), content, content)
	for index := range cluster.set.Mirrors {
		cluster.set.Mirrors[index].FailureDomain = "rack"
	}
	result, _ := cluster.checkFile(t)
	require.Equal(t, []string{`the mirrors on ds0 and ds1 are both in failure domain "rack"`}, result.Problems)
}
