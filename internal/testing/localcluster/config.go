package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Defaults for the zero values in Config.
const (
	DefaultDataServerCount = 6
	DefaultMDSMemberCount  = 1
	DefaultMirrorCount     = 2
)

const (
	maxDataServerCount = 1000
	maxMountCount      = 100
)

// Config is the persisted shape of a cluster. A zero value selects the default.
type Config struct {
	DataServerCount int `json:"data_server_count"`
	// MDSMemberCount is 1 or 3.
	MDSMemberCount int `json:"mds_member_count"`
	// MirrorCount is 2 or 3.
	MirrorCount int `json:"mirror_count"`
	MountCount  int `json:"mount_count"`
	// FailureDomainCount assigns data server i to domain i modulo the count.
	// By default, each data server is its own failure domain.
	FailureDomainCount int `json:"failure_domain_count"`
	// HasWitness adds a dedicated witness in a failure domain of its own.
	HasWitness bool `json:"has_witness,omitempty"`
	// DataServerCapacityBytes defaults to the capacity of the disk.
	DataServerCapacityBytes uint64 `json:"data_server_capacity_bytes"`
	// HasHybridStores gives each data server its own directory as the fast directory too.
	HasHybridStores bool `json:"hybrid_stores,omitempty"`
	// HasSeparateHosts gives the NFS port of each data server its own loopback IP address, which forwarders need.
	// It is for tests of forwarders, which on one machine only add a hop. See journal/final-check.md.
	HasSeparateHosts bool `json:"has_separate_hosts,omitempty"`
	// DeclaresLinuxSync adds the option linux-sync to the export rule.
	DeclaresLinuxSync bool `json:"declares_linux_sync,omitempty"`
	// RequiresTLS adds the option tls to the export rule.
	RequiresTLS bool `json:"requires_tls,omitempty"`

	// The metadata server defines the defaults of these durations.
	LeasePeriod        time.Duration `json:"lease_period_ns"`
	GracePeriod        time.Duration `json:"grace_period_ns"`
	RecallTimeout      time.Duration `json:"recall_timeout_ns"`
	DeadServerTimeout  time.Duration `json:"dead_server_timeout_ns"`
	ExtraMirrorTimeout time.Duration `json:"extra_mirror_timeout_ns"`

	// EnablePprof makes every server serve profiles at Node.PprofAddress.
	EnablePprof bool `json:"enable_pprof"`
}

// Options configures how one Cluster handle starts nodes. It is not persisted.
type Options struct {
	// Executable is the path of the mirrorfs binary, by default that of this process.
	Executable string
	// Detach lets nodes outlive this process. Otherwise the kernel kills them when it exits.
	Detach bool
	// Environment has additional KEY=VALUE entries for the nodes.
	Environment []string
}

func (c Config) withDefaults() Config {
	c.DataServerCount = cmp.Or(c.DataServerCount, DefaultDataServerCount)
	c.MDSMemberCount = cmp.Or(c.MDSMemberCount, DefaultMDSMemberCount)
	c.MirrorCount = cmp.Or(c.MirrorCount, DefaultMirrorCount)
	return c
}

func (c Config) validate() error {
	switch {
	case c.MDSMemberCount != 1 && c.MDSMemberCount != 3:
		return fmt.Errorf("MDS member count %d, expected 1 or 3", c.MDSMemberCount)
	case c.MirrorCount != 2 && c.MirrorCount != 3:
		return fmt.Errorf("mirror count %d, expected 2 or 3", c.MirrorCount)
	case c.DataServerCount < c.MirrorCount || c.DataServerCount > maxDataServerCount:
		return fmt.Errorf("data server count %d, expected %d (the mirror count) to %d",
			c.DataServerCount, c.MirrorCount, maxDataServerCount)
	case c.FailureDomainCount != 0 && c.FailureDomainCount < c.MirrorCount:
		return fmt.Errorf("failure domain count %d is below the mirror count %d", c.FailureDomainCount, c.MirrorCount)
	case c.MountCount < 0 || c.MountCount > maxMountCount:
		return fmt.Errorf("mount count %d, expected 0 to %d", c.MountCount, maxMountCount)
	case min(c.LeasePeriod, c.GracePeriod, c.RecallTimeout, c.DeadServerTimeout, c.ExtraMirrorTimeout) < 0:
		return fmt.Errorf("negative duration among lease period %s, grace period %s, recall timeout %s, dead server timeout %s and extra mirror timeout %s",
			c.LeasePeriod, c.GracePeriod, c.RecallTimeout, c.DeadServerTimeout, c.ExtraMirrorTimeout)
	}
	return nil
}

// validateChange returns an error if existing data would be unusable under next.
func (c Config) validateChange(next Config) error {
	switch {
	case next.MDSMemberCount != c.MDSMemberCount:
		return fmt.Errorf("the MDS member count cannot change from %d to %d", c.MDSMemberCount, next.MDSMemberCount)
	case c.HasWitness && !next.HasWitness:
		return errors.New("the witness cannot be removed; kill it, and declare it dead")
	case next.DataServerCount < c.DataServerCount:
		return fmt.Errorf("the data server count cannot decrease from %d to %d", c.DataServerCount, next.DataServerCount)
	}
	return next.validate()
}
