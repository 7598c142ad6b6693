package dashboard

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	historyFormat = "mirrorfs dashboard history 1"
	// Each poll is kept for recentSpan, and one sample of each minute for historySpan.
	recentSpan    = 5 * time.Minute
	historySpan   = 24 * time.Hour
	maxEventCount = 5000
)

// history is the content of the history file. Each slice is in the order of time.
type history struct {
	Format  string   `json:"format"`
	Recent  []sample `json:"recent"`
	Minutes []sample `json:"minutes"`
	Events  []event  `json:"events"`
	// Conditions reveals the changes that happen while no dashboard runs.
	Conditions conditions `json:"conditions"`
	Gaps       []gap      `json:"gaps"`
	// PollTimeMS is the time of the last poll, and StatusTimeMS that of the last successful one.
	PollTimeMS   int64 `json:"poll_time_ms"`
	StatusTimeMS int64 `json:"status_time_ms"`
}

func newHistory() *history { return &history{Format: historyFormat, Conditions: conditions{}} }

// period is a part of a history.
type period struct {
	StartMS int64 `json:"start_ms"`
	EndMS   int64 `json:"end_ms"`
	Gaps    []gap `json:"gaps"`
	// IntervalMS is the usual time between two samples.
	IntervalMS int64    `json:"interval_ms"`
	Samples    []sample `json:"samples"`
	Events     []event  `json:"events"`
	// Users is ranked by peak, because the mean of a day would hide the cause of ten slow minutes.
	Users []userPeak `json:"users"`
}

// loadHistory refuses a file with other content, which the next save would destroy.
func loadHistory(path string) (*history, error) {
	loaded := &history{Conditions: conditions{}}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(content) > 0 && (json.Unmarshal(content, loaded) != nil || loaded.Format != historyFormat || loaded.Conditions == nil) {
		return nil, fmt.Errorf("%q is not a dashboard history: remove it, or select another file", path)
	}
	loaded.Format = historyFormat
	if loaded.PollTimeMS == 0 {
		loaded.inferGaps()
	}
	return loaded, nil
}

type timed interface{ getTimeMS() int64 }

func (s sample) getTimeMS() int64 { return s.TimeMS }
func (e event) getTimeMS() int64  { return e.TimeMS }

// selectSpan returns a copy of the items of the span that ends at endMS. It omits later ones, which a clock step leaves.
func selectSpan[Item timed](items []Item, endMS int64, span time.Duration) []Item {
	return slices.DeleteFunc(append([]Item{}, items...), func(item Item) bool {
		return item.getTimeMS() <= endMS-span.Milliseconds() || item.getTimeMS() > endMS
	})
}

// addSample reports whether current has caused an event.
func (h *history) addSample(added sample, current conditions) (hasEvent bool) {
	nowMS := added.TimeMS
	h.Recent = selectSpan(append(h.Recent, added), nowMS, recentSpan)

	h.Minutes = append(selectSpan(h.Minutes, truncateToMinute(nowMS)-1, historySpan), h.mergeMinute(nowMS))

	if nowMS-h.PollTimeMS > maxPollDistanceMS {
		h.Gaps = append(h.Gaps, gap{h.PollTimeMS, nowMS})
	}
	h.Gaps = selectSpan(h.Gaps, nowMS, historySpan)
	var afterMS int64
	if nowMS-h.StatusTimeMS > maxPollDistanceMS {
		afterMS = max(h.StatusTimeMS, 1)
	}
	if h.PollTimeMS = nowMS; !added.IsUnreachable {
		h.StatusTimeMS = nowMS
	}
	events := h.Conditions.applyChanges(afterMS, nowMS, current)
	h.Events = takeLast(selectSpan(append(h.Events, events...), nowMS, historySpan), maxEventCount)
	return len(events) > 0
}

// mergeMinute returns one sample for those of h.Recent from the start of the minute until endMS, of which there must be one.
func (h *history) mergeMinute(endMS int64) sample {
	return mergeSamples(selectSpan(h.Recent, endMS, time.Duration(endMS-truncateToMinute(endMS)+1)*time.Millisecond))
}

// fillOutage gives the failed polls after startMS the rates of next, which are the means since startMS.
// A minute's mean thus includes its outage. The MDS has served no request in it, unless next has that rate.
func (h *history) fillOutage(startMS int64, next sample) {
	if h.PollTimeMS == h.StatusTimeMS {
		return
	}
	for index := range h.Recent {
		if s := &h.Recent[index]; s.IsUnreachable && s.TimeMS > startMS {
			s.ReadBytesPerSecond, s.WrittenBytesPerSecond, s.CopiedBytesPerSecond = next.ReadBytesPerSecond, next.WrittenBytesPerSecond, next.CopiedBytesPerSecond
			s.DSRequestsPerSecond, s.MDSRequestsPerSecond = next.DSRequestsPerSecond, cmp.Or(next.MDSRequestsPerSecond, new(0.0))
		}
	}
	for index, minute := range h.Minutes {
		isCovered := h.PollTimeMS-truncateToMinute(minute.TimeMS) < recentSpan.Milliseconds() && slices.ContainsFunc(h.Recent, func(s sample) bool { return s.TimeMS == minute.TimeMS })
		if minute.IsUnreachable && minute.TimeMS > startMS && isCovered {
			h.Minutes[index] = h.mergeMinute(minute.TimeMS)
		}
	}
}

func (h *history) selectPeriod(endMS int64, span time.Duration) period {
	interval := sampleInterval
	samples := h.Recent
	startMS := endMS - span.Milliseconds()
	if startMS < h.PollTimeMS-(recentSpan+sampleInterval).Milliseconds() {
		interval = time.Minute
		samples = h.Minutes
		// The sample of the last minute can have a later time than endMS.
		endMS = max(endMS, min(truncateToMinute(endMS)+time.Minute.Milliseconds()-1, h.PollTimeMS))
		span = time.Duration(endMS-startMS) * time.Millisecond
	}
	samples = selectSpan(samples, endMS, span)
	return period{
		StartMS: startMS, EndMS: endMS, Gaps: h.listGaps(gap{startMS, endMS}),
		IntervalMS: interval.Milliseconds(), Samples: samples, Events: selectSpan(h.Events, endMS, span), Users: rankUsers(findPeaks(samples)),
	}
}
