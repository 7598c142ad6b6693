package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// minWritableDomainCount is the number of failure domains without which no new file gets its mirrors.
const minWritableDomainCount = 2

// Severity grades a Health.
type Severity string

// The severities.
const (
	SeverityGood     Severity = "good"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Health summarizes a Status.
type Health struct {
	// State is Healthy, Degraded, At risk, Full, Cannot write or Unavailable.
	State    string   `json:"state"`
	Severity Severity `json:"severity"`
	Problems []string `json:"problems"`
}

func (h Health) String() string {
	if len(h.Problems) == 0 {
		return h.State
	}
	return h.State + ": " + h.FormatProblems()
}

// FormatProblems returns the problems as one line.
func (h Health) FormatProblems() string { return strings.Join(h.Problems, ", ") }

// AssessHealth derives the Health from the other fields.
func (s Status) AssessHealth() Health {
	problems := s.listProblems()
	if s.IsUnconfirmed {
		cause := cmp.Or(s.WaitReason, "too few data servers are reachable to confirm the metadata")
		return Health{"Unavailable", SeverityCritical, []string{cause}}
	}
	if s.countDomains(DataServer.isWritable) < minWritableDomainCount {
		state := "Cannot write"
		if s.countDomains(DataServer.isInService) >= minWritableDomainCount {
			state = "Full"
		}
		cause := fmt.Sprintf("fewer than %d failure domains accept new files", minWritableDomainCount)
		return Health{state, SeverityCritical, slices.Insert(problems, 0, cause)}
	}
	switch {
	case s.LacksLogWitnesses:
		return Health{"Cannot write", SeverityCritical, slices.Insert(problems, 0, "changes wait for the witnesses that are offline; start them or declare them dead")}
	case s.IsMetadataFull:
		return Health{"Full", SeverityCritical, slices.Insert(problems, 0, "the metadata server refuses new files")}
	case s.Repair.AtRiskFileCount > 0 || s.LostFlushCount > 0:
		return Health{"At risk", SeverityCritical, problems}
	case len(problems) > 0:
		return Health{"Degraded", SeverityWarning, problems}
	}
	return Health{"Healthy", SeverityGood, problems}
}

func (s Status) listProblems() []string {
	problems := []string{}
	addProblem := func(count int, noun, condition string) {
		if count > 1 {
			noun += "s"
		}
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%d %s %s", count, noun, condition))
		}
	}
	addProblem(s.LostFlushCount, "file", "with a lost flush")
	addProblem(s.Repair.AtRiskFileCount, "file", "at risk")
	addProblem(s.Repair.OfflineMirrorFileCount, "file", "with an offline mirror")
	// A dead or drained server without mirrors matters only if too few others remain.
	canWrite := s.countDomains(DataServer.isWritable) >= minWritableDomainCount
	for _, condition := range serverConditions {
		addProblem(countMatches(s.DataServers, func(server DataServer) bool {
			return server.getCondition() == condition && (!server.IsEmpty || !canWrite)
		}), "data server", string(condition))
	}
	addProblem(countMatches(s.Members, func(member Member) bool { return !member.State.isCurrent() }), "metadata member", "not in sync")
	addProblem(s.CountOfflineWitnessHosts(), "witness host", "offline")
	problems = append(problems, s.listMemberDiskProblems()...)
	problems = append(problems, s.listLinkProblems()...)
	addProblem(len(s.Grace.MissingClients), "client", "missing")
	addProblem(s.InterruptedFlushCount, "file", "awaiting a flush")
	addProblem(s.PendingRepairCount, "repair", "pending")
	if s.Repair.IsLowerBound && len(problems) > 0 {
		problems = append(problems, "more files are being counted")
	}
	return problems
}

func (s DataServer) isInService() bool {
	return s.IsOnline && (s.State == ServerActive || s.State == ServerMaintenance)
}

func (s DataServer) isWritable() bool { return s.isInService() && !s.IsFull }

// CountWritableServers returns the number of data servers that accept new mirrors.
func (s Status) CountWritableServers() int { return countMatches(s.DataServers, DataServer.isWritable) }

// CountOfflineWitnessHosts returns the number of dedicated witnesses that do not answer.
func (s Status) CountOfflineWitnessHosts() int {
	return countMatches(s.Witnesses, func(witness Witness) bool { return witness.IsDedicated && !witness.IsOnline })
}

// countDomains counts a server without a failure domain as its own.
func (s Status) countDomains(isMatch func(DataServer) bool) int {
	domains := map[string]bool{}
	for _, server := range s.DataServers {
		if isMatch(server) {
			domains[cmp.Or(server.FailureDomain, server.NFSAddress)] = true
		}
	}
	return len(domains)
}

func countMatches[Item any](items []Item, isMatch func(Item) bool) (count int) {
	for _, item := range items {
		if isMatch(item) {
			count++
		}
	}
	return count
}

// serverCondition is what an operator must know first about a data server, or empty.
type serverCondition string

const (
	conditionDead        serverCondition = "dead"
	conditionOffline     serverCondition = "offline"
	conditionFull        serverCondition = "full"
	conditionSlow        serverCondition = "slow"
	conditionDraining    serverCondition = "draining"
	conditionMaintenance serverCondition = "in maintenance"
)

// serverConditions has the most urgent first.
var serverConditions = []serverCondition{conditionDead, conditionOffline, conditionFull, conditionSlow, conditionDraining, conditionMaintenance}

func (s DataServer) getCondition() serverCondition {
	switch {
	case s.State == ServerDead:
		return conditionDead
	case !s.IsOnline && s.State != ServerMaintenance:
		return conditionOffline
	case s.IsOnline && s.IsFull:
		return conditionFull
	case s.IsOnline && s.IsSlow:
		return conditionSlow
	case s.State == ServerDraining:
		return conditionDraining
	case s.State == ServerMaintenance:
		return conditionMaintenance
	}
	return ""
}

// ListServersByUrgency returns the data servers with failures first, and planned work before normal service.
func (s Status) ListServersByUrgency() []DataServer {
	ranked := append(slices.Clone(serverConditions), "")
	return slices.SortedStableFunc(slices.Values(s.DataServers), func(a, b DataServer) int {
		return slices.Index(ranked, a.getCondition()) - slices.Index(ranked, b.getCondition())
	})
}

// GetLeaderName returns the name of the active member.
func (s Status) GetLeaderName() string {
	for _, member := range s.Members {
		if member.ID == s.LeaderID && member.Name != "" {
			return member.Name
		}
	}
	return "unnamed"
}
