package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const availabilityDeadTimeout = time.Hour

// waitUntilLossIsRecorded returns a status whose witnesses no longer change because of lostNames.
func (c *cluster) waitUntilLossIsRecorded(lostNames []string) (status admin.Status) {
	const minDownDuration = 1500 * time.Millisecond // The leader keeps a witness for a second.
	harness.WaitUntil(c.t, "the lost servers are no longer expected back", func() bool {
		status = c.GetStatus()
		return !slices.ContainsFunc(status.DataServers, func(server admin.DataServer) bool {
			isDown := !server.IsOnline && server.TimeoutRemainingMS < (availabilityDeadTimeout-minDownDuration).Milliseconds()
			if slices.Contains(lostNames, server.Name) {
				return !isDown
			}
			return !server.IsOnline
		})
	})
	return status
}

// drawWitnessMinority returns as many witnesses as leave a majority.
func drawWitnessMinority(random *rand.Rand, witnesses []admin.Witness) (names []string) {
	for _, index := range random.Perm(len(witnesses))[:(len(witnesses)-1)/2] {
		names = append(names, witnesses[index].Name)
	}
	return names
}

// A member and a failure domain fail first, and then everything. Any two members and any majority of the witnesses return.
func TestAnyMajorityServesAfterFailuresInTurn(t *testing.T) {
	t.Parallel()
	for seed, options := range []clustertest.Options{
		{DataServerCount: 6, FailureDomainCount: 2}, {DataServerCount: 6, FailureDomainCount: 3}, {DataServerCount: 9, FailureDomainCount: 9},
	} {
		t.Run(fmt.Sprint("domains=", options.FailureDomainCount), func(t *testing.T) {
			t.Parallel()
			options.MDSMemberCount, options.DeadServerTimeout = 3, availabilityDeadTimeout
			c, random, saved := startCluster(t, options), rand.New(rand.NewPCG(uint64(seed), 1)), contentByPath{}
			for round := range 3 {
				status, err := c.Admin().WaitUntilSafe(c.newContext())
				require.NoError(t, err)
				stopLoad := c.startDirectoryLoad(fmt.Sprintf("/load%d-", round))
				firstNames, _ := drawLostNodes(random, status, 1)
				c.applyToNodes(c.KillNode, firstNames...)
				status = c.waitUntilLossIsRecorded(firstNames)

				// The member that has failed first stays down in one round, and returns with each peer in the others.
				firstMemberIndex := c.getNode(firstNames[len(firstNames)-1]).Index
				lostNames := append(drawWitnessMinority(random, status.Witnesses), fmt.Sprint("mds", (firstMemberIndex+round)%3))
				t.Logf("round %d loses %v, and then %v of %s", round, firstNames, lostNames, status.FormatWitnesses())
				c.cutPowerAndRestartOthers(random, lostNames)
				path := fmt.Sprint("/file", round)
				saved[path] = generateData(uint64(round), kibibyte)
				c.saveFiles(contentByPath{path: saved[path]})
				stopLoad()
				c.startNodes(lostNames...)
			}
			c.requireIntact(saved)
		})
	}
}
