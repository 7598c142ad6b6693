package fsclient

import "time"

// Statistics describes a client for monitoring.
type Statistics struct {
	// TimeSinceRenewal is the age of the latest request that the metadata server has answered. An idle client sends one every 5 s.
	TimeSinceRenewal time.Duration
	// UnsavedBytes is the memory of the writes that are not yet saved. Writers wait at MaxUnsavedBytes.
	UnsavedBytes, MaxUnsavedBytes int64
}

// GetStatistics never waits, not even during an outage.
func (c *Client) GetStatistics() Statistics {
	return Statistics{TimeSinceRenewal: c.session.GetTimeSinceRenewal(), UnsavedBytes: c.unsavedMemory.GetUsage(), MaxUnsavedBytes: c.unsavedMemory.LimitBytes}
}
