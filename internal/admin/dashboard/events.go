package dashboard

import (
	"fmt"
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// event is a change that a poll has found.
type event struct {
	TimeMS int64 `json:"time_ms"`
	// AfterMS is zero, unless the change can have happened at any time from then until TimeMS.
	AfterMS int64 `json:"after_ms,omitempty"`
	condition
}

// condition is the state of one subject, such as a server.
type condition struct {
	Text     string         `json:"text"`
	Severity admin.Severity `json:"severity"`
	// Detail can change without an event.
	Detail string `json:"detail,omitempty"`
}

// conditions maps each subject to its condition.
type conditions map[string]condition

const (
	clusterSubject = "cluster"
	leaderSubject  = "leader"
)

var unreachableConditions = conditions{clusterSubject: {Text: "The metadata server is unreachable", Severity: admin.SeverityCritical}}

func listConditions(status *admin.Status) conditions {
	current := conditions{clusterSubject: {"Cluster: " + status.Health.State, status.Health.Severity, status.Health.FormatProblems()}}
	if status.WaitReason == "" {
		current[leaderSubject] = condition{Text: fmt.Sprintf("%s has started term %d", status.GetLeaderName(), status.Term), Severity: admin.SeverityGood}
	}
	for _, member := range status.Members {
		described := condition{Text: member.Name + " is in sync", Severity: admin.SeverityGood}
		if slices.Contains([]admin.MemberState{admin.MemberUnreachable, admin.MemberCatchingUp, admin.MemberPartitioned, admin.MemberWaiting}, member.State) {
			described = condition{Text: fmt.Sprintf("%s is %s", member.Name, member.State), Severity: admin.SeverityWarning}
		}
		current[fmt.Sprintf("member %d", member.ID)] = described
	}
	for _, server := range status.DataServers {
		current["server "+server.Name] = describeServer(server)
	}
	return current
}

func describeServer(server admin.DataServer) condition {
	state := "online"
	severity := admin.SeverityWarning
	switch {
	case !server.IsOnline:
		state = "offline"
	case server.IsFull:
		state = "full"
	case server.IsSlow:
		state = "slow"
	case server.LinkFault != "":
		state = string(server.LinkFault)
	case server.State == admin.ServerActive:
		severity = admin.SeverityGood
	}
	if server.State != admin.ServerActive {
		state += fmt.Sprintf(" (%s)", server.State)
	}
	return condition{Text: fmt.Sprintf("%s is %s", server.Name, state), Severity: severity}
}

// applyChanges copies current into c and returns the differences. A new subject in good condition is none.
func (c conditions) applyChanges(afterMS, timeMS int64, current conditions) (events []event) {
	for _, subject := range slices.Sorted(maps.Keys(current)) {
		next := current[subject]
		previous, isKnown := c[subject]
		if previous.Text != next.Text && (isKnown || next.Severity != admin.SeverityGood) {
			events = append(events, event{timeMS, afterMS, next})
		}
		c[subject] = next
	}
	return events
}
