// Package cachesimulation runs cachelease.Table, leasecache.Cache and kernelcache.Tracker in virtual time,
// with lost and late messages, pauses, partitions, clock drift, lost sessions, changes of the leader,
// and a model of the kernel whose threads are scheduled late.
//
// It checks that no cached value is older than a result that any host has already received, and that
// no reply waits for longer than one lease. A seed reproduces a run.
package cachesimulation
