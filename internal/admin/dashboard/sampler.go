package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

const (
	sampleInterval = time.Second
	callTimeout    = 2 * time.Second
	// usageTimeout includes the second that the call measures.
	usageTimeout = sampleInterval + callTimeout
	// saveInterval limits the samples that a crash loses. An event is saved within sampleInterval.
	saveInterval = time.Minute
)

// state is the present state of the cluster.
type state struct {
	// Error is the failure of the latest poll. The other fields are then those of UpdateTimeMS.
	Error        string `json:"error"`
	UpdateTimeMS int64  `json:"update_time_ms"`
	// SaveError is the failure of the latest save of the history.
	SaveError string `json:"save_error"`
	// Status is nil until a poll has succeeded. Its data servers are in the order of urgency.
	Status              *admin.Status        `json:"status"`
	LeaderName          string               `json:"leader_name"`
	WritableServerCount int                  `json:"writable_server_count"`
	RepairQueue         []admin.QueuedRepair `json:"repair_queue"`
	// Usage is nil if its latest poll has failed.
	Usage *admin.Usage `json:"usage"`
}

// sampler polls the cluster and maintains the history.
type sampler struct {
	cluster  Cluster
	getUsage func(context.Context) (admin.Usage, error)
	// isMember means that the sampler runs in an MDS member, whose history other samplers take.
	isMember    bool
	historyPath string

	mutex        sync.Mutex
	state        state
	history      *history
	nextSaveTime time.Time
}

func (s *sampler) getState() state {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *sampler) getPeriod(endMS int64, span time.Duration) period {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.selectPeriod(endMS, span)
}

// run returns the result of a last save once ctx has ended.
func (s *sampler) run(ctx context.Context) error {
	var previous *reading
	var tasks sync.WaitGroup
	for _, step := range []func(){func() { previous = s.pollCluster(ctx, previous) }, func() { s.pollUsage(ctx) }, s.saveIfDue} {
		tasks.Go(func() {
			for ticks := time.Tick(sampleInterval); ctx.Err() == nil; {
				step()
				select {
				case <-ticks:
				case <-ctx.Done():
				}
			}
		})
	}
	tasks.Wait()
	return s.saveHistory()
}

func (s *sampler) pollUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	usage, err := s.getUsage(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Usage = nil
	if err == nil {
		s.state.Usage = &usage
	}
}

// readCluster returns no reading if the cluster serves no client. status then says why, unless err is set.
func (s *sampler) readCluster(ctx context.Context) (status admin.Status, current *reading, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// Without a leader a status probes every server, so a member, which shows none, first tries the other call.
	if !s.isMember {
		if status, err = s.cluster.GetDiagnosticStatus(ctx); err != nil || status.IsUnconfirmed {
			return status, nil, err
		}
	}
	activity, err := s.cluster.GetActivity(ctx)
	current = &reading{time: time.Now(), activity: activity}
	if err == nil && s.isMember {
		status, err = s.cluster.GetDiagnosticStatus(ctx)
	}
	if err != nil || status.IsUnconfirmed {
		return status, nil, err
	}
	return status, current, nil
}

// pollCluster appends one sample, and returns the reading with which the next one is compared.
func (s *sampler) pollCluster(ctx context.Context, previous *reading) *reading {
	startTime := time.Now()
	status, current, err := s.readCluster(ctx)
	pollTime := time.Now()
	if current != nil && s.catchUp(ctx, pollTime) {
		return previous // The member's history is newer than status.
	}
	// Neither the end nor a pause of this process is an outage of the cluster.
	if ctx.Err() != nil || err != nil && pollTime.Sub(startTime) > callTimeout+sampleInterval {
		return previous
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := sample{TimeMS: pollTime.UnixMilli(), IsUnreachable: current == nil}
	if err != nil {
		s.state.Error = err.Error()
		s.addSample(added, unreachableConditions)
		return previous
	}
	status.DataServers = status.ListServersByUrgency()
	s.state = state{
		UpdateTimeMS: added.TimeMS, Status: &status, LeaderName: status.GetLeaderName(), WritableServerCount: status.CountWritableServers(),
		Usage: s.state.Usage, SaveError: s.state.SaveError,
	}
	if current == nil {
		s.addSample(added, listConditions(&status))
		return previous
	}
	s.state.RepairQueue = current.activity.RepairQueue
	if previous != nil && len(current.activity.DataServers) == 0 {
		current = previous // A new leader has not yet probed the data servers.
	} else if previous != nil {
		added.setRates(previous, current)
		s.history.fillOutage(previous.time.UnixMilli(), added)
	}
	if s.state.Usage != nil {
		added.Users = selectBusiestUsers(s.state.Usage)
	}
	s.addSample(added, listConditions(&status))
	return current
}

// catchUp adds the active member's history, if the last status is older than the previous poll before pollTime,
// or if a member's previous poll has failed.
// It reports whether the history then extends beyond pollTime. After a failure, the page shows a gap.
func (s *sampler) catchUp(ctx context.Context, pollTime time.Time) (isAhead bool) {
	s.mutex.Lock()
	isCurrent := pollTime.UnixMilli()-s.history.StatusTimeMS <= maxPollDistanceMS && (!s.isMember || s.history.PollTimeMS == s.history.StatusTimeMS)
	s.mutex.Unlock()
	if isCurrent {
		return false
	}
	member := newHistory()
	if encoded, err := s.cluster.GetHistory(ctx); err != nil || json.Unmarshal(encoded, member) != nil {
		return false
	}
	if !s.isMember {
		addUserNames(member)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isMember {
		s.history.discardFailedPolls(member)
	}
	s.history.catchUp(member)
	s.nextSaveTime = time.Time{}
	return s.history.PollTimeMS > pollTime.UnixMilli()
}

func addUserNames(h *history) {
	addName := admin.NewUserNamer()
	for _, recorded := range slices.Concat(h.Recent, h.Minutes) {
		for index := range recorded.Users {
			addName(&recorded.Users[index].User)
		}
	}
}

// addSample needs s.mutex.
func (s *sampler) addSample(added sample, current conditions) {
	if s.history.addSample(added, current) {
		s.nextSaveTime = time.Time{}
	}
}

func (s *sampler) saveIfDue() {
	s.mutex.Lock()
	isDue := time.Now().After(s.nextSaveTime)
	s.mutex.Unlock()
	if !isDue {
		return
	}
	err := s.saveHistory()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.SaveError = ""
	if err != nil {
		s.state.SaveError = err.Error()
	}
}

func (s *sampler) encodeHistory() (json.RawMessage, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return json.Marshal(s.history)
}

func (s *sampler) saveHistory() error {
	s.mutex.Lock()
	s.nextSaveTime = time.Now().Add(saveInterval)
	s.mutex.Unlock()
	content, err := s.encodeHistory()
	if err == nil {
		err = durabledir.ReplaceFile(s.historyPath, 0o600, durabledir.WriteContent(content))
	}
	if err != nil {
		return fmt.Errorf("save the dashboard's history: %w", err)
	}
	return nil
}
