// Package cachesimulation runs cachelease.Table and leasecache.Cache in virtual time, with lost
// and late messages, pauses, partitions, clock drift, lost sessions and changes of the leader.
//
// It checks that no cached value is older than a result that any host has already received, and that
// no reply waits for longer than one lease. A seed reproduces a run.
package cachesimulation
