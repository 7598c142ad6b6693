package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// maxPollDistanceMS is the longest time between two polls of a running sampler.
const maxPollDistanceMS = int64((2*sampleInterval + callTimeout) / time.Millisecond)

// gap is a time in which nothing was recorded. It excludes both ends.
type gap struct {
	StartMS int64 `json:"start_ms"`
	EndMS   int64 `json:"end_ms"`
}

func (g gap) getTimeMS() int64 { return g.EndMS }

// listGaps returns the parts of window that h has not recorded.
func (h *history) listGaps(window gap) []gap {
	gaps := []gap{}
	for _, missing := range slices.Concat(h.Gaps, []gap{{h.PollTimeMS, window.EndMS}}) {
		if common := (gap{max(missing.StartMS, window.StartMS), min(missing.EndMS, window.EndMS)}); common.EndMS-common.StartMS > maxPollDistanceMS {
			gaps = append(gaps, common)
		}
	}
	return gaps
}

// inferGaps completes a history of the third release, which has no Gaps and no poll times.
func (h *history) inferGaps() {
	for _, minute := range h.Minutes {
		if startMS := truncateToMinute(minute.TimeMS); startMS-h.PollTimeMS > maxPollDistanceMS {
			h.Gaps = append(h.Gaps, gap{h.PollTimeMS, startMS})
		}
		h.PollTimeMS, h.StatusTimeMS = minute.TimeMS, minute.TimeMS
	}
}

func truncateToMinute(timeMS int64) int64 {
	return time.UnixMilli(timeMS).Truncate(time.Minute).UnixMilli()
}

// discardFailedPolls removes the polls since the last status, if other has recorded all that time.
// They may have failed only because this member was cut off or catching up.
func (h *history) discardFailedPolls(other *history) {
	if other.StatusTimeMS <= h.StatusTimeMS ||
		slices.ContainsFunc(other.Gaps, func(missing gap) bool { return missing.EndMS > h.StatusTimeMS && missing.StartMS < h.PollTimeMS }) {
		return
	}
	h.Recent, h.Minutes = selectSpan(h.Recent, h.StatusTimeMS, historySpan), selectSpan(h.Minutes, h.StatusTimeMS, historySpan)
	h.Events = selectSpan(h.Events, h.StatusTimeMS, historySpan)
	h.PollTimeMS = h.StatusTimeMS
}

// catchUp takes from other what has happened since h last had a status. It keeps the failed polls of h.
func (h *history) catchUp(other *history) {
	if other.StatusTimeMS <= h.StatusTimeMS {
		return
	}
	missed := h.listGaps(gap{h.StatusTimeMS, other.PollTimeMS + 1})
	if h.PollTimeMS == h.StatusTimeMS {
		missed = []gap{{h.StatusTimeMS, other.PollTimeMS + 1}} // It can be too short for a gap.
	}
	h.Gaps = slices.DeleteFunc(h.Gaps, func(missing gap) bool { return missing.StartMS >= h.StatusTimeMS })
	for _, window := range missed {
		h.Gaps = append(h.Gaps, other.listGaps(window)...)
		h.Recent = insertItems(h.Recent, other.Recent, window)
		h.Minutes = insertItems(h.Minutes, other.Minutes, window)
	}
	// Of two samples of one minute, the later covers more of it.
	slices.Reverse(h.Minutes)
	h.Minutes = slices.CompactFunc(h.Minutes, func(a, b sample) bool { return truncateToMinute(a.TimeMS) == truncateToMinute(b.TimeMS) })
	slices.Reverse(h.Minutes)
	// other can have noticed the present term later than h.
	otherEvents := slices.DeleteFunc(slices.Clone(other.Events), func(e event) bool { return e.Text == h.Conditions[leaderSubject].Text })
	h.Events = insertItems(h.Events, otherEvents, gap{h.StatusTimeMS, other.PollTimeMS + 1})
	h.Events = slices.CompactFunc(h.Events, func(a, b event) bool { return a.Text == b.Text })
	// Only h may have seen an outage, whose end is then still due as an event.
	cluster, isUnreachable := h.Conditions[clusterSubject], len(h.Events) > 0 && h.Events[len(h.Events)-1].Text == unreachableConditions[clusterSubject].Text
	if maps.Copy(h.Conditions, other.Conditions); isUnreachable && h.PollTimeMS > h.StatusTimeMS {
		h.Conditions[clusterSubject] = cluster
	}
	h.PollTimeMS, h.StatusTimeMS = max(h.PollTimeMS, other.PollTimeMS), other.StatusTimeMS
}

// insertItems adds those of others that are within window to items, in the order of time.
func insertItems[Item timed](items, others []Item, window gap) []Item {
	for _, other := range others {
		if window.StartMS < other.getTimeMS() && other.getTimeMS() < window.EndMS {
			items = append(items, other)
		}
	}
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.getTimeMS(), b.getTimeMS()) })
	return items
}
