package layout

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// emptyValue is the value of a record whose key says everything.
var emptyValue = xdr.Func(func(*xdr.Codec) {})

func makeMarkKey(file object.FileID, client clientstate.Key) []byte {
	return records.MakeKey(records.PrefixInterruptedFlush, uint64(file), uint64(client))
}

// storeMark brings the record of a confirmed mark up to date.
func (m *Manager) storeMark(now time.Time, file object.FileID, client clientstate.Key, mark *flushbarrier.Mark) {
	if mark.Suspect != nil {
		return
	}
	checkpoint, isChanged := mark.UpdateCheckpoint(now, m.getClient(client).hasDelayedFlush())
	if !isChanged {
		return
	}
	records.Set(m.Leader, makeMarkKey(file, client), &checkpoint)
	if _, isKnown := m.storedMarks.Swap(layoutKey{client, file}, nil); !isKnown {
		m.Logger.Info("a flush of a Linux host was interrupted", "file", file, "client", client)
	}
}

// restoreMark continues the mark of client whose record has the value encoded.
func (m *Manager) restoreMark(entry *filestate.Entry, client clientstate.Key, encoded []byte) error {
	var checkpoint flushbarrier.Checkpoint
	if err := xdr.Unmarshal(encoded, &checkpoint); err != nil {
		return fmt.Errorf("mark of client %x on file %d: %w", client, entry.File.ID, err)
	}
	if checkpoint.HasDelayedFlush {
		const unknownFile object.FileID = 0
		m.getClient(client).recordFlushDelay(unknownFile, true)
	}
	m.storedMarks.Store(layoutKey{client, entry.File.ID}, nil)
	m.watchMark(entry, client, entry.Barrier.RestoreMark(time.Now(), client, checkpoint))
	return nil
}

func (m *Manager) deleteStoredMark(file object.FileID, client clientstate.Key) {
	records.Delete(m.Leader, makeMarkKey(file, client))
	m.storedMarks.Delete(layoutKey{client, file})
}

// recordLostFlush records that file may lack data for which a close has succeeded.
func (m *Manager) recordLostFlush(file object.FileID) {
	if _, isKnown := m.lostFlushes.Swap(file, nil); !isKnown {
		m.Logger.Warn("a Linux host cannot repeat an interrupted flush", "file", file)
		records.Set(m.Leader, records.MakeKey(records.PrefixLostFlush, uint64(file)), emptyValue)
	}
}

// HasLostFlush reports whether recordLostFlush applies to file.
func (m *Manager) HasLostFlush(file object.FileID) bool {
	_, isLost := m.lostFlushes.Load(file)
	return isLost
}

// clearLostFlush undoes recordLostFlush for a file whose content has been discarded.
func (m *Manager) clearLostFlush(file object.FileID) {
	if _, isKnown := m.lostFlushes.LoadAndDelete(file); isKnown {
		records.Delete(m.Leader, records.MakeKey(records.PrefixLostFlush, uint64(file)))
	}
}

// deleteFlushRecords removes the records of a deleted file.
func (m *Manager) deleteFlushRecords(entry *filestate.Entry) {
	for client := range entry.Barrier.Marks {
		m.removeMark(entry, client)
	}
	m.clearLostFlush(entry.File.ID)
}

// loadFlushRecords restores the marks and the lost flushes of earlier terms. A crash
// can leave the record of a deleted file, which is removed here.
func (m *Manager) loadFlushRecords() error {
	for _, prefix := range []records.Prefix{records.PrefixLostFlush, records.PrefixInterruptedFlush} {
		var keys, values [][]byte
		if err := records.ScanKeys(m.Leader, records.MakeKey(prefix), nil, func(key, value []byte) bool {
			keys = append(keys, slices.Clone(key))
			values = append(values, slices.Clone(value))
			return true
		}); err != nil {
			return err
		}
		for index, key := range keys {
			entry, err := m.Files.Lock(object.FileID(records.GetKeyField(key, 0)))
			switch {
			case errors.Is(err, syscall.ESTALE):
				records.Delete(m.Leader, key)
				continue
			case err != nil:
				return err
			case prefix == records.PrefixLostFlush:
				m.lostFlushes.Store(entry.File.ID, nil)
			default:
				err = m.restoreMark(entry, clientstate.Key(records.GetKeyField(key, 1)), values[index])
			}
			m.Files.Unlock(entry)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// RunFlushChecks ends marks and adapts the policy of Linux layouts, until the term ends.
func (m *Manager) RunFlushChecks(opens Opens) {
	m.opens = opens
	close(m.opensAttached)
	m.watchSpareSpace()
}

// ListInterruptedFlushes returns the files that wait for the write-back of a Linux
// host, and those whose write-back will not come. Both lists are sorted.
func (m *Manager) ListInterruptedFlushes() (pending, lost []object.FileID) {
	for key := range m.storedMarks.Range {
		pending = append(pending, key.(layoutKey).file)
	}
	for key := range m.lostFlushes.Range {
		lost = append(lost, key.(object.FileID))
	}
	slices.Sort(pending)
	slices.Sort(lost)
	return slices.Compact(pending), lost
}
