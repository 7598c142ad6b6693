package audit

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// An operator command can take many batches. Its pending records precede them all, and batches commit in
// order, so no change is durable without a record. Its end, or else the next leader, turns each into an entry.

// BeginCommand precedes the first change of a command. finish follows the last, and takes the entries with their results.
func (l *Log) BeginCommand(entries []auditlog.Entry) (finish func(completed []auditlog.Entry)) {
	commandID, pendingCount := l.commandCount.Add(1), len(entries)
	makeKey := func(index int) []byte {
		return records.MakeKey(records.PrefixAuditCommand, uint64(l.termStart), commandID, uint64(index))
	}
	var batch metastore.Batch
	for index := range entries {
		records.SetValue(&batch, makeKey(index), &entries[index])
	}
	l.leader.Submit(&batch)
	return func(completed []auditlog.Entry) {
		batch.Reset()
		for index := range pendingCount {
			batch.Delete(makeKey(index))
		}
		for _, entry := range completed {
			l.AddEntry(&batch, entry)
		}
		l.leader.Submit(&batch)
	}
}

func (l *Log) finishInterruptedCommands() error {
	return records.ScanValues(l.leader, records.MakeKey(records.PrefixAuditCommand), func(key []byte, entry *auditlog.Entry) {
		entry.Result, entry.Error = auditlog.Unknown, "the leader stopped during the command"
		var batch metastore.Batch
		batch.Delete(key)
		l.AddEntry(&batch, *entry)
		l.leader.Submit(&batch)
	})
}
