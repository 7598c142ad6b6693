package serverregistry

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var quorumHistoryCount = flag.Uint64("quorum-histories", 500, "number of random histories for each set of failure domains")

// quorumHistory applies random events to the role changes of a Registry that has no goroutines.
type quorumHistory struct {
	*Registry
	random *rand.Rand
	// prefixes has the records at each log index, and events the cause of each entry.
	prefixes [][]serverRecord
	events   []string
	// savedIndexes has the log position of each server.
	savedIndexes []int
}

// newQuorumHistory starts with one witness for each letter of domains.
func newQuorumHistory(leader *metastore.Leader, domains string, seed uint64) *quorumHistory {
	r := &Registry{config: Config{Leader: leader, DeadTimeout: time.Hour}}
	r.changed.Store(new(make(chan struct{})))
	set := &serverSet{}
	for index, domain := range strings.Split(domains, "") {
		s := newServer(r, serverRecord{Store: object.StoreID(index + 1), Name: fmt.Sprint(domain, index), FailureDomain: domain, Boot: 1})
		s.connection = &connection{}
		s.publish()
		set.list = append(set.list, s)
	}
	r.servers.Store(set)
	h := &quorumHistory{Registry: r, random: rand.New(rand.NewPCG(seed, 0)), savedIndexes: make([]int, len(domains))}
	h.appendEntry("start")
	return h
}

func (h *quorumHistory) appendEntry(event string) {
	var prefix []serverRecord
	for _, s := range h.servers.Load().list {
		prefix = append(prefix, s.record)
	}
	h.prefixes, h.events = append(h.prefixes, prefix), append(h.events, event)
}

// saveOnQuorum gives the latest index to random servers that are up until they are a quorum. It returns false if there is none.
func (h *quorumHistory) saveOnQuorum() bool {
	servers := h.servers.Load().list
	isSaved := func(view *View) bool { return h.savedIndexes[view.Store-1] == len(h.prefixes)-1 }
	for _, index := range h.random.Perm(len(servers)) {
		if servers[index].connection != nil && !h.hasQuorum(isSaved) {
			h.savedIndexes[index] = len(h.prefixes) - 1
		}
	}
	return h.hasQuorum(isSaved)
}

// findConfirmedPrefix returns the index of an outdated prefix that the servers without a later position confirm, or -1.
func (h *quorumHistory) findConfirmedPrefix() int {
	for prefixIndex, prefix := range h.prefixes[:len(h.prefixes)-1] {
		votes := make([]confirmationVote, len(prefix))
		for index, record := range prefix {
			if votes[index].record = record; h.savedIndexes[index] <= prefixIndex {
				votes[index].contact = &contact{name: record.Name}
			}
		}
		if hasConfirmationQuorum(votes) {
			return prefixIndex
		}
	}
	return -1
}

func (h *quorumHistory) startOrStopServer(s *server) {
	s.update(func() {
		if s.connection == nil {
			s.connection, s.downTime = &connection{}, time.Time{}
			h.savedIndexes[s.record.Store-1] = len(h.prefixes) - 1
		} else {
			s.connection, s.downTime = nil, time.Now().Add(-2*exclusionDelay)
		}
	})
	h.appendEntry("start or stop " + s.record.Name)
}

// setRandomPolicy omits the deaths that journal/undetected-metadata-rollbacks.md shows to be undetectable:
// that of the last witness of one of two domains, and those that leave one server.
func (h *quorumHistory) setRandomPolicy(s *server) {
	policies := []Policy{PolicyActive, PolicyMaintenance, PolicyMaintenance, PolicyDead, PolicyDraining}
	policy := policies[h.random.IntN(len(policies))]
	isOther := func(view *View) bool { return view.Store != s.record.Store }
	if policy == PolicyDead && (h.countWitnessServers(isOther).getTotal() < quorumServerCount ||
		h.countWitnessDomains(quorumDomainCount, isOther) < h.countWitnessDomains(quorumDomainCount, matchAll)) {
		return
	}
	s.updateRecord(func(record *serverRecord) { record.Policy = policy })
	h.appendEntry(fmt.Sprintf("policy %d for %s", policy, s.record.Name))
}

func (h *quorumHistory) finishRoleChanges() {
	for _, s := range h.servers.Load().list {
		if role := s.view.Load().getPendingRole(); (role == roleJoining || role == roleLeaving) && h.saveOnQuorum() {
			s.finishRoleChange(role)
			h.appendEntry(fmt.Sprintf("final role %d for %s", s.record.WitnessRole, s.record.Name))
		}
	}
}

func (h *quorumHistory) applyRandomEvent() {
	servers := h.servers.Load().list
	switch s, choice := servers[h.random.IntN(len(servers))], h.random.IntN(7); {
	case choice < 2:
		h.startOrStopServer(s)
	case choice < 4:
		h.setRandomPolicy(s)
	default:
		h.finishRoleChanges()
	}
	for _, s := range servers {
		before := s.record.WitnessRole
		if s.updateWitnessRole(); s.record.WitnessRole != before {
			h.appendEntry(fmt.Sprintf("role %d for %s", s.record.WitnessRole, s.record.Name))
		}
	}
}

func TestEveryQuorumIntersectsEveryConfirmation(t *testing.T) {
	const eventCount = 40
	leader := metastoretest.NewLeader(t)
	for _, domains := range []string{"ab", "aab", "aabb", "aaabb", "abc", "aabbc"} {
		for seed := range *quorumHistoryCount {
			h := newQuorumHistory(leader, domains, seed)
			for range eventCount {
				if h.applyRandomEvent(); h.random.IntN(3) > 0 {
					continue
				}
				if h.appendEntry("change"); h.saveOnQuorum() {
					require.Equal(t, -1, h.findConfirmedPrefix(), "domains %s, seed %d, positions %v, events %q", domains, seed, h.savedIndexes, h.events)
				}
			}
		}
	}
}
