// Package metastore is the metadata server's key-value store: a group-committed Raft log, with one
// or three members, that is applied to Pebble.
//
// # Write path
//
// Leader.Submit adds a batch to an in-memory overlay and to the open commit group. The node
// goroutine proposes each group as one Raft entry, the log writers and the witnesses sync it, and the commit wakes
// the group's WaitDurable callers. The applier then writes the entry to Pebble, which has no
// write-ahead log of its own, and removes it from the overlay. Periodic Pebble flushes bound the
// log tail that a restart replays.
//
// # Empty and old disks
//
// A member cannot tell from its own disk that the disk was rolled back, so it distrusts the disk at
// every start. Package quorum and the admission type have the rules. They guarantee:
//
//   - With three members, no committed batch is lost and no term has two leaders, under any crashes,
//     pauses and partitions, provided that at most one member at a time has an empty or rolled-back
//     disk and has not caught up yet. This includes a restart of all members at once.
//   - However many members are rolled back, a batch for which Leader.RunAfterWitnessed has
//     succeeded is in the log of every later leader. If there can be none, the store stops.
//   - A new cluster forms only when all three members are empty. With two empty members the cluster
//     stays down; take a Backup from the third and Restore it.
//
// To replace a member, start an empty one with the same ID. Leader.SetMembers changes its address.
//
// # Directory
//
//	LOCK             held while the store is open
//	members.json     the Membership, if the operator has changed it
//	log/segment-N    log frames; the last frame holds the member's state
//	log/spare-N      obsolete segments, kept for reuse
//	state-N/         the Pebble database that the last frame names
package metastore
