package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// maxRenewalAge spans three renewals of an idle mount.
const maxRenewalAge = 15 * time.Second

// mountMonitor implements monitoring.Component.
type mountMonitor struct {
	// client is nil until the mount has connected.
	client atomic.Pointer[fsclient.Client]
}

func (m *mountMonitor) CheckReadiness(context.Context) error {
	client := m.client.Load()
	if client == nil {
		return errors.New("the mount has not reached the metadata server yet")
	}
	if age := client.GetStatistics().TimeSinceRenewal; age > maxRenewalAge {
		return fmt.Errorf("the metadata server has not answered for %v", age.Round(time.Second))
	}
	return nil
}

func (m *mountMonitor) WriteMetrics(ctx context.Context, writer monitoring.Writer) {
	writer.WriteFlag("mount_ready", "Whether the metadata server answers this mount.", m.CheckReadiness(ctx) == nil)
	if client := m.client.Load(); client != nil {
		statistics := client.GetStatistics()
		writer.WriteGauge("mount_renewal_age_seconds", "Age of the latest request that the metadata server has answered.", statistics.TimeSinceRenewal.Seconds())
		writer.WriteGauge("mount_unsaved_bytes", "Memory of the writes that are not yet saved.", float64(statistics.UnsavedBytes))
		writer.WriteGauge("mount_unsaved_limit_bytes", "Unsaved memory at which writers wait.", float64(statistics.MaxUnsavedBytes))
	}
}
