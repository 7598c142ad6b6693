package serverregistry

import (
	"cmp"
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// StoredServer is what metadata without a running Registry knows about one store.
type StoredServer struct {
	Name, ControlAddress string
	Boot                 object.BootID
	RollbackEpoch        object.Epoch
	Policy               Policy
	// IsRetired means that the store was declared dead, replaced or removed.
	IsRetired bool

	record serverRecord
}

// CheckDisk reports whether the disk of identity is known to continue the run that the
// metadata has recorded, and whether it lacks or once lacked something of that run.
func (s *StoredServer) CheckDisk(identity control.Identity) (isContinuation, isRolledBack bool) {
	isListed, wasRolledBack := identity.Runs.CheckRun(s.record.Boot, s.record.Sequence)
	isRolledBack = wasRolledBack || s.record.isAheadOf(identity)
	return !isRolledBack && (isListed || identity.Boot == s.record.Boot), isRolledBack
}

// LoadStoredServers returns the cluster ID and the stores of metadata that has no running Registry.
func LoadStoredServers(leader *metastore.Leader) (clusterID uint64, servers map[object.StoreID]StoredServer, err error) {
	var cluster clusterRecord
	_, clusterErr := records.GetValue(leader, records.MakeKey(records.PrefixCluster), &cluster)
	loaded, serversErr := loadServerRecords(leader)
	servers = map[object.StoreID]StoredServer{}
	for _, record := range loaded {
		receiptSequence, err := leader.LoadCounter(makeReceiptKey(record.Store))
		if err != nil {
			return 0, nil, err
		}
		record.Sequence = max(record.Sequence, uint64(receiptSequence.GetValue()))
		servers[record.Store] = StoredServer{
			Name: record.Name, ControlAddress: record.ControlAddress, Boot: record.Boot, record: record,
			RollbackEpoch: record.RollbackEpoch, Policy: record.Policy, IsRetired: record.IsReplaced || record.Policy == PolicyDead,
		}
	}
	return cluster.ClusterID, servers, errors.Join(clusterErr, serversErr)
}

// RecordRestoredServer submits the record of a server whose objects a restore has
// examined up to the durable sequence number sequence, after its admission in term.
func RecordRestoredServer(leader *metastore.Leader, identity control.Identity, sequence, term uint64) error {
	var record serverRecord
	key := records.MakeKey(records.PrefixServer, uint64(identity.Store))
	if _, err := records.GetValue(leader, key, &record); err != nil {
		return err
	}
	record.Store, record.Name, record.FailureDomain = identity.Store, identity.Name, identity.FailureDomain
	record.NFSAddress, record.ControlAddress = identity.NFSAddress, identity.ControlAddress
	record.Boot, record.Sequence, record.IsReplaced = identity.Boot, sequence, false
	record.History, record.Role = control.HistoryPosition{Term: term}, roleRequired
	// The server may have had other runs and flushes since the backup.
	record.HasUnrecordedFlushes = true
	record.UnconfirmedBoot, record.EarlierRuns = cmp.Or(record.PreviousBoot, unknownBoot), earlierRuns{}
	// A restore adopts objects wherever it finds them.
	record.NeedsDomainScan, record.OfflineDuration = true, 0
	var batch metastore.Batch
	records.SetValue(&batch, key, &record)
	batch.Delete(makeReceiptKey(identity.Store)) // An old disk is below the backup's receipts.
	leader.Submit(&batch)
	return nil
}

// RecordRestore submits the record that makes every history position up to term
// acceptable. All later leaders must have higher terms.
func RecordRestore(leader *metastore.Leader, term uint64) {
	var batch metastore.Batch
	records.SetValue(&batch, restoreKey, codeTerm(&term))
	leader.Submit(&batch)
}

// excludeSkippedServers excludes the servers that the restore of restoreTerm has not admitted.
// The records of a program that stored no positions do not tell them apart.
func excludeSkippedServers(records []serverRecord, restoreTerm uint64) {
	isAdmitted := func(record serverRecord) bool { return record.History.Term >= restoreTerm }
	if !slices.ContainsFunc(records, isAdmitted) {
		return
	}
	for index := range records {
		if !isAdmitted(records[index]) {
			records[index].Role = roleExcluded
		}
	}
}
