package serverregistry

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/nodename"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// domainSpellings gives each failure domain one spelling, so that all other code compares names bytewise.
type domainSpellings struct{ byKey sync.Map }

// getSpelling returns the first spelling of domain that this term has loaded or admitted.
func (d *domainSpellings) getSpelling(domain string) string {
	spelling, _ := d.byKey.LoadOrStore(nodename.GetKey(domain), nodename.Clean(domain))
	return spelling.(string)
}

// setFailureDomain precedes the record of a new run.
func (r *serverRecord) setFailureDomain(domain string) {
	if r.Boot != 0 && r.FailureDomain != domain {
		r.NeedsDomainScan = true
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
