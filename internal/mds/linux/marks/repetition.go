package marks

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// expectRepetition follows a confirmed interruption of a flush of client. The recall after a refused write is none.
func (t *Tracker) expectRepetition(entry *filestate.Entry, client clientstate.Key) {
	if grant := flushquery.FindLayoutGrant(entry, client); entry.RefusedSize != 0 || grant != nil && grant.Policy == object.FailAllWrites {
		return
	}
	inode, err := t.Namespace.GetInode(entry.File.ID)
	if err != nil || !t.HasSyncMounts(client) {
		return
	}
	if entry.Barrier.Repetitions == nil {
		entry.Barrier.Repetitions = map[clientstate.Key]*flushbarrier.Repetition{}
	}
	repetition := &flushbarrier.Repetition{StartSize: inode.Size}
	entry.Barrier.Repetitions[client] = repetition
	t.ScheduleTask(entry, flushbarrier.RepetitionTimeout, func() { endRepetition(entry, client, repetition) })
}

func endRepetition(entry *filestate.Entry, client clientstate.Key, repetition *flushbarrier.Repetition) {
	if entry.Barrier.Repetitions[client] == repetition {
		delete(entry.Barrier.Repetitions, client)
	}
}

// ReviewRepetition asks the mirrors whether client has a flush to repeat, or has saved it. It unlocks entry meanwhile.
func (t *Tracker) ReviewRepetition(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil && t.Namespace.HasByteLimit() {
		t.ExamineSuspect(entry, client, mark)
	}
	if repetition := entry.Barrier.Repetitions[client]; repetition != nil {
		for _, grant := range repetition.Grants {
			if repetition.IsSavedOn(t.Flushes.QueryFlush(entry, grant)) {
				endRepetition(entry, client, repetition)
			}
		}
	}
}

// findRepetition returns the repetition of client, or nil. Until it starts, the size can still be recovered from the mirrors.
func (t *Tracker) findRepetition(entry *filestate.Entry, client clientstate.Key) *flushbarrier.Repetition {
	repetition := entry.Barrier.Repetitions[client]
	if repetition != nil && len(repetition.Grants) == 0 && repetition.ServerWriteEnd == 0 {
		if inode, err := t.Namespace.GetInode(entry.File.ID); err == nil {
			repetition.StartSize = inode.Size
		}
	}
	return repetition
}

// RecordDirectGrant precedes the first write of client under grant.
func (t *Tracker) RecordDirectGrant(entry *filestate.Entry, client clientstate.Key, grant *flushbarrier.Grant) {
	if dirty := FindDirtyRange(entry, client); dirty != nil {
		dirty.RecordGrant(grant)
	}
	if repetition := t.findRepetition(entry, client); repetition != nil {
		repetition.Grants = append(repetition.Grants, grant)
	}
}

// RecordServerWrite follows a write of client through the metadata server up to endOffset, and precedes its change of the size.
func (t *Tracker) RecordServerWrite(entry *filestate.Entry, client clientstate.Key, endOffset uint64) {
	if repetition := t.findRepetition(entry, client); repetition != nil {
		repetition.ServerWriteEnd = max(repetition.ServerWriteEnd, endOffset)
	}
}

// RecordServerFlush follows a stable write or a COMMIT of client at the metadata server.
func RecordServerFlush(entry *filestate.Entry, client clientstate.Key) {
	if repetition := entry.Barrier.Repetitions[client]; repetition != nil && repetition.ServerWriteEnd > repetition.StartSize {
		endRepetition(entry, client, repetition)
	}
}
