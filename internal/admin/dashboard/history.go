package dashboard

import (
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
}

// period is the end of a history.
type period struct {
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
	return loaded, nil
}

func (s sample) getTimeMS() int64 { return s.TimeMS }
func (e event) getTimeMS() int64  { return e.TimeMS }

// selectSpan returns a copy of the items of the span that ends at endMS. It omits later ones, which a clock step leaves.
func selectSpan[Item interface{ getTimeMS() int64 }](items []Item, endMS int64, span time.Duration) []Item {
	return slices.DeleteFunc(append([]Item{}, items...), func(item Item) bool {
		return item.getTimeMS() <= endMS-span.Milliseconds() || item.getTimeMS() > endMS
	})
}

// addSample reports whether current has caused an event.
func (h *history) addSample(added sample, current conditions) (hasEvent bool) {
	nowMS := added.TimeMS
	h.Recent = selectSpan(append(h.Recent, added), nowMS, recentSpan)

	previousMinuteEndMS := time.UnixMilli(nowMS).Truncate(time.Minute).UnixMilli() - 1
	currentMinute := selectSpan(h.Recent, nowMS, time.Duration(nowMS-previousMinuteEndMS)*time.Millisecond)
	h.Minutes = append(selectSpan(h.Minutes, previousMinuteEndMS, historySpan), mergeSamples(currentMinute))

	events := h.Conditions.applyChanges(nowMS, current)
	h.Events = takeLast(selectSpan(append(h.Events, events...), nowMS, historySpan), maxEventCount)
	return len(events) > 0
}

func (h *history) selectPeriod(endMS int64, span time.Duration) period {
	interval := sampleInterval
	samples := h.Recent
	if span > recentSpan {
		interval = time.Minute
		samples = h.Minutes
	}
	samples = selectSpan(samples, endMS, span)
	return period{IntervalMS: interval.Milliseconds(), Samples: samples, Events: selectSpan(h.Events, endMS, span), Users: rankUsers(findPeaks(samples))}
}
