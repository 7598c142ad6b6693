package serverregistry

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// setFailureDomain precedes the record of a new run.
func (r *serverRecord) setFailureDomain(domain string) {
	if r.Boot != 0 && r.FailureDomain != domain {
		// An old prefix of the log counts the server in its former domain, so it must join again.
		r.NeedsDomainScan, r.WitnessRole = true, roleExcluded
	}
	r.FailureDomain = domain
}

// FinishDomainScan records that every misplaced file of store has evidence. The scan began
// during the run boot, and does not count if a later run may have changed the domain again.
func (r *Registry) FinishDomainScan(store object.StoreID, boot object.BootID) {
	r.findServer(store).updateRecord(func(record *serverRecord) {
		record.NeedsDomainScan = record.NeedsDomainScan && record.Boot != boot
	})
}
