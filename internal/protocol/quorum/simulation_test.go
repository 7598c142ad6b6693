package quorum

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// The simulation runs this package and witness.Record under a minimal Raft. Each step is one delivered message.
// A vote or an acknowledgment stays with its receiver when the sender restarts, as a message in transit does.

// simulatedDisk is what a member stores. The data of an entry is its unique serial number.
type simulatedDisk struct {
	term, committedIndex uint64
	log                  []witness.Entry
}

func (d *simulatedDisk) getPosition(index uint64) witness.Position {
	return witness.Tail{Entries: d.log}.GetPosition(int(index))
}

func (d *simulatedDisk) getLast() witness.Position { return d.getPosition(uint64(len(d.log))) }

func getSerial(entry witness.Entry) uint64 { return binary.BigEndian.Uint64(entry.Data) }

func hasPrefix(log, prefix []witness.Entry) bool {
	return len(log) >= len(prefix) && slices.EqualFunc(log[:len(prefix)], prefix, func(a, b witness.Entry) bool { return getSerial(a) == getSerial(b) })
}

type simulatedMember struct {
	simulatedDisk
	id uint64
	// image is an earlier state of the disk. isRolledBack lasts from its use until the member is trusted.
	image                   simulatedDisk
	isTrusted, isRolledBack bool
	// startSerial is the last serial number before the start, and votedTerm the last term whose vote is spent.
	startSerial, votedTerm uint64
	restartCount           int

	election   *Election
	leadership *simulatedLeadership
	// rolledBackPeerID is the latest peer that was rolled back during them, or 0.
	rolledBackPeerID uint64
}

type simulatedLeadership struct {
	gate                  CommitGate
	progress              WitnessProgress
	config                Config
	firstIndex, baseIndex uint64
	// configIndex is the entry that has added config.Next in this term, or 0.
	configIndex      uint64
	restartCountByID map[uint64]int
}

func (m *simulatedMember) becomeFollower(term uint64) {
	m.term, m.election, m.leadership, m.rolledBackPeerID = max(m.term, term), nil, nil, 0
}

type simulation struct {
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	members []*simulatedMember
	servers []Candidate
	// isCut has the pairs of IDs that cannot communicate.
	isCut          map[[2]uint64]bool
	recordByID     map[uint64]witness.Record
	configBySerial map[uint64]Config
	lastSerial     uint64
	// mayRollBackAll permits one rollback of all members. After several at once, only acknowledgedLog must survive.
	mayRollBackAll, hasSeveralOldDisks bool

	hasLeader                     map[uint64]bool
	committedLog, acknowledgedLog []witness.Entry
	countByEvent                  map[string]int
}

// newSimulation has one server for each letter of domains.
func newSimulation(t *testing.T, seed uint64, memberCount int, domains string, countByEvent map[string]int) *simulation {
	s := &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), mayRollBackAll: seed%2 == 0, countByEvent: countByEvent,
		isCut: map[[2]uint64]bool{}, recordByID: map[uint64]witness.Record{}, hasLeader: map[uint64]bool{},
	}
	for index := range memberCount {
		s.members = append(s.members, &simulatedMember{id: uint64(index + 1)})
	}
	for index, domain := range domains {
		s.servers = append(s.servers, Candidate{Witness: Witness{ID: uint64(10 + index), FailureDomain: string(domain)}})
	}
	s.configBySerial = map[uint64]Config{0: {Current: SelectWitnesses(Set{}, s.servers, 0)}}
	return s
}

func (s *simulation) requireTrue(condition bool, violation string) {
	if !condition {
		s.t.Fatalf("seed %d: %s", s.seed, violation)
	}
}

func (s *simulation) canReach(a, b uint64) bool { return !s.isCut[[2]uint64{min(a, b), max(a, b)}] }

func (s *simulation) runStep() {
	m, other := s.members[s.random.IntN(len(s.members))], s.members[s.random.IntN(len(s.members))]
	server := s.servers[s.random.IntN(len(s.servers))].ID
	switch draw := s.random.IntN(100); {
	case draw < 6:
		s.injectFault(m)
	case m.leadership != nil:
		s.runLeaderStep(m, other, server)
	case draw < 9:
		s.startElection(m)
	case m.election != nil:
		s.runCandidateStep(m, other, server)
	}
}

func (s *simulation) injectFault(m *simulatedMember) {
	hasOtherOldDisk := slices.ContainsFunc(s.members, func(other *simulatedMember) bool { return other != m && other.isRolledBack })
	switch draw := s.random.IntN(20); {
	case draw < 6:
		s.changePartitions()
	case draw < 12:
		m.image = m.simulatedDisk
	case draw < 15:
		server := &s.servers[s.random.IntN(len(s.servers))]
		server.Condition = []Condition{Healthy, Healthy, Healthy, Leaving, Draining, Down}[s.random.IntN(6)]
		server.IsInMaintenance = server.Condition == Leaving
	case draw < 16:
		s.restartMember(m, m.simulatedDisk)
	case draw < 19 && len(s.members) > 1 && !hasOtherOldDisk && !s.hasSeveralOldDisks:
		s.rollBackMember(m)
	case draw == 19 && s.mayRollBackAll && !s.hasSeveralOldDisks && len(s.acknowledgedLog) > 0:
		s.hasSeveralOldDisks = true
		for _, each := range s.members {
			s.restartMember(each, each.image)
		}
	}
}

// rollBackMember counts two rollbacks as simultaneous if a candidate or leader has outlasted both.
func (s *simulation) rollBackMember(m *simulatedMember) {
	s.restartMember(m, m.image)
	m.isRolledBack = true
	for _, other := range s.members {
		if other.election != nil || other.leadership != nil {
			s.hasSeveralOldDisks = s.hasSeveralOldDisks || other.rolledBackPeerID != 0 && other.rolledBackPeerID != m.id
			other.rolledBackPeerID = m.id
		}
	}
}

func (s *simulation) changePartitions() {
	cutProbability := s.random.Float64() * 0.6
	for _, m := range s.members {
		for _, other := range s.members[m.id:] {
			s.isCut[[2]uint64{m.id, other.id}] = s.random.IntN(5) < 2
		}
		for _, server := range s.servers {
			s.isCut[[2]uint64{m.id, server.ID}] = s.random.Float64() < cutProbability
		}
	}
}

func (s *simulation) restartMember(m *simulatedMember, disk simulatedDisk) {
	m.simulatedDisk, m.isTrusted, m.startSerial, m.votedTerm = disk, false, s.lastSerial, disk.term
	m.restartCount++
	m.becomeFollower(0)
}

// listConfigs returns the committed configuration and every later one.
func (s *simulation) listConfigs(m *simulatedMember) []Config {
	configs := []Config{s.configBySerial[0]}
	for offset, entry := range m.log {
		if config, found := s.configBySerial[getSerial(entry)]; found && uint64(offset) < m.committedIndex {
			configs = []Config{config}
		} else if found {
			configs = append(configs, config)
		}
	}
	return configs
}

func (s *simulation) startElection(m *simulatedMember) {
	m.becomeFollower(m.term + 1)
	var sets []Set
	for _, config := range s.listConfigs(m) {
		sets = append(sets, config.ListSets()...)
	}
	m.election, m.votedTerm = NewElection(m.term, len(s.members), sets), m.term
	m.election.RecordVote(m.id, m.isTrusted)
	for _, other := range s.members {
		if other.isRolledBack {
			m.rolledBackPeerID = other.id
		}
	}
}

func (s *simulation) mergeRecord(id uint64, update witness.Record) witness.Reply {
	reply := witness.MakeReply(s.recordByID[id], update)
	s.recordByID[id], _ = s.recordByID[id].Merge(update)
	return reply
}

func (s *simulation) runCandidateStep(m, voter *simulatedMember, server uint64) {
	switch draw := s.random.IntN(10); {
	case draw < 5 && s.canReach(m.id, server) && !m.election.HasAnswer(server) && (Set{Witnesses: m.election.ListWitnesses()}).Contains(server):
		m.election.RecordAnswer(server, s.mergeRecord(server, witness.Record{ElectionTerm: m.term}).Previous)
	case draw < 7:
	case s.canReach(m.id, voter.id) && voter.term <= m.term && voter.votedTerm < m.term && !m.getLast().Precedes(voter.getLast()):
		voter.becomeFollower(m.term)
		voter.votedTerm = m.term
		m.election.RecordVote(voter.id, voter.isTrusted)
	}
	if s.random.IntN(2) == 0 {
		s.followVerdict(m)
	}
}

func (s *simulation) followVerdict(m *simulatedMember) {
	log := Log{Last: m.getLast(), CommittedIndex: m.committedIndex, Contains: func(position witness.Position) bool {
		return position.Index <= uint64(len(m.log)) && m.getPosition(position.Index) == position
	}}
	switch m.election.Decide(log, 0, nil) {
	case NeedsVotes, NeedsWitnesses, NeedsOtherMember:
	case NeedsLaterTerm:
		m.becomeFollower(m.election.GetPreviousTerm())
		s.startElection(m)
	case NeedsReplay:
		tail, _ := m.election.GetReplay(log)
		m.log = slices.Concat(m.log[:tail.Base.Index], tail.Entries)
		s.countByEvent["replay"]++
		s.startElection(m)
	case Outdated:
		s.requireTrue(s.hasSeveralOldDisks, "the metadata was called outdated although a member is current")
		s.countByEvent["refusal"]++
	case Won:
		s.beginLeadership(m)
	}
}

// isRequiredInTerm reports whether a leader of term must have log. One of an earlier term can commit nothing.
func isRequiredInTerm(log []witness.Entry, term uint64) bool {
	return len(log) > 0 && log[len(log)-1].Term <= term
}

func (s *simulation) checkLeader(m *simulatedMember) {
	s.requireTrue(!isRequiredInTerm(s.acknowledgedLog, m.term) || hasPrefix(m.log, s.acknowledgedLog), "a leader lacks an acknowledged entry")
	s.requireTrue(s.hasSeveralOldDisks || !isRequiredInTerm(s.committedLog, m.term) || hasPrefix(m.log, s.committedLog), "a leader lacks a committed entry")
}

func (s *simulation) beginLeadership(m *simulatedMember) {
	s.requireTrue(s.hasSeveralOldDisks || !s.hasLeader[m.term], "a term has two leaders")
	s.hasLeader[m.term] = true
	configs := s.listConfigs(m)
	m.election, m.leadership = nil, &simulatedLeadership{
		restartCountByID: map[uint64]int{}, progress: WitnessProgress{},
		config: configs[len(configs)-1], firstIndex: uint64(len(m.log)) + 1, baseIndex: m.committedIndex,
	}
	for _, each := range s.members {
		m.leadership.gate = append(m.leadership.gate, MemberProgress{ID: each.id})
		m.leadership.restartCountByID[each.id] = each.restartCount
	}
	s.checkLeader(m)
	s.proposeEntry(m)
}

func (s *simulation) proposeEntry(m *simulatedMember) {
	s.lastSerial++
	m.log = append(slices.Clip(m.log), witness.Entry{Term: m.term, Data: binary.BigEndian.AppendUint64(nil, s.lastSerial)})
}

func (s *simulation) runLeaderStep(m, follower *simulatedMember, server uint64) {
	l := m.leadership
	switch draw := s.random.IntN(20); {
	case draw < 1:
		s.proposeEntry(m)
	case draw < 4:
		s.replaceWitnesses(m)
	case draw < 11 && s.canReach(m.id, follower.id) && follower.term <= m.term:
		if l.restartCountByID[follower.id] != follower.restartCount && !l.gate.RecordRestart(follower.id, m.id, m.committedIndex) {
			s.startElection(m)
			return
		}
		l.restartCountByID[follower.id] = follower.restartCount
		s.replicateLog(m, follower)
	case draw >= 11 && s.canReach(m.id, server) && l.config.Current.Contains(server):
		tail := witness.Tail{Base: m.getPosition(l.baseIndex), Entries: m.log[l.baseIndex:]}
		update := witness.Record{ElectionTerm: m.term, Tail: tail, Committed: m.getPosition(m.committedIndex)}
		if reply := s.mergeRecord(server, update); reply.Previous.ElectionTerm <= m.term {
			l.progress[server] = tail.GetLast().Index
		}
	}
	if index := l.gate.GetMajorityIndex(); index >= l.firstIndex {
		l.baseIndex = max(l.baseIndex, index)
	}
	if index := l.gate.GetCommitIndex(l.config.Current, l.progress); index >= l.firstIndex {
		s.commitEntries(m, max(index, m.committedIndex))
	}
}

func (s *simulation) replicateLog(m, follower *simulatedMember) {
	hasCommitted := m.committedIndex >= m.leadership.firstIndex
	if follower != m {
		// A trusted follower confirms a read.
		s.requireTrue(!hasCommitted || !follower.isTrusted || hasPrefix(m.log, s.acknowledgedLog), "a read was stale")
		follower.becomeFollower(m.term)
		follower.log, follower.committedIndex = m.log, m.committedIndex
	}
	if hasCommitted && getSerial(m.log[m.committedIndex-1]) > follower.startSerial {
		follower.isTrusted, follower.isRolledBack = true, false
	}
	progress := m.leadership.gate.GetMember(follower.id)
	progress.DurableIndex, progress.IsTrusted = uint64(len(m.log)), follower.isTrusted
}

func (s *simulation) commitEntries(m *simulatedMember, index uint64) {
	l := m.leadership
	if index > m.committedIndex {
		m.committedIndex = index
		s.extendHistory(&s.committedLog, m.log[:index], s.hasSeveralOldDisks)
		s.requireTrue(hasPrefix(m.log, s.acknowledgedLog) || hasPrefix(s.acknowledgedLog, m.log[:index]), "a commit conflicts with an acknowledged entry")
	}
	if index := l.progress.GetIndex(l.config.Current.IsWriteQuorum, index); index >= l.firstIndex && index > uint64(len(s.acknowledgedLog)) {
		s.extendHistory(&s.acknowledgedLog, m.log[:index], false)
		s.countByEvent["acknowledgment"]++
	}
}

func (s *simulation) extendHistory(history *[]witness.Entry, log []witness.Entry, mayConflict bool) {
	if hasPrefix(*history, log) {
		return
	}
	s.requireTrue(mayConflict || hasPrefix(log, *history), "two commits conflict")
	*history = log
	for _, m := range s.members {
		if m.leadership != nil {
			s.checkLeader(m)
		}
	}
}

func (s *simulation) replaceWitnesses(m *simulatedMember) {
	l := m.leadership
	selected := SelectWitnesses(l.config.Current, s.servers, s.findAbsentMember(m))
	if !l.config.Current.CanRetire(Set{}, func(id uint64) bool { return s.canReach(m.id, id) }, nil) {
		selected = KeepWitnesses(l.config.Current, s.findAbsentMember(m))
	}
	switch {
	case l.configIndex != 0 && m.committedIndex >= l.configIndex && l.config.Current.CanRetire(*l.config.Next, func(id uint64) bool { return l.progress[id] >= l.configIndex }, nil):
		l.config, l.configIndex = Config{Current: *l.config.Next}, 0
		s.countByEvent["replacement"]++
	case !selected.Equal(l.config.Current) && (l.configIndex == 0 || !selected.Equal(*l.config.Next)):
		l.config.Next, l.configIndex = &selected, uint64(len(m.log))+1
	default:
		return
	}
	s.proposeEntry(m)
	s.configBySerial[s.lastSerial] = l.config
}

func (s *simulation) findAbsentMember(leader *simulatedMember) uint64 {
	for _, other := range s.members {
		if !s.canReach(leader.id, other.id) {
			return other.id
		}
	}
	return 0
}

func TestRandomSchedulesLoseNoCommitAndServeNoOldLog(t *testing.T) {
	const seedCount, stepCount = 200, 3000
	for _, memberCount := range []int{1, 3} {
		for _, domains := range []string{"ab", "aab", "aabb", "aabc", "abcd", "abcdef"} {
			t.Run(fmt.Sprintf("members=%d/domains=%s", memberCount, domains), func(t *testing.T) {
				t.Parallel()
				countByEvent := map[string]int{}
				for seed := range uint64(seedCount) {
					s := newSimulation(t, seed, memberCount, domains, countByEvent)
					for range stepCount {
						s.runStep()
					}
				}
				t.Log(countByEvent)
				for _, event := range []string{"acknowledgment", "replacement", "replay", "refusal"} {
					require.NotZero(t, countByEvent[event], event)
				}
			})
		}
	}
}
