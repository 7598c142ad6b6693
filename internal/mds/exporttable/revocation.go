package exporttable

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// replacementTimeout is how long a client has to reconnect with another certificate of
	// its host. It leaves half of the 10 s within which a revocation ends all access.
	replacementTimeout      = 5 * time.Second
	replacementPollInterval = 20 * time.Millisecond
)

// Revocation is the effect of RevokeCertificates.
type Revocation struct {
	Certificates []Certificate
	// RevokedClientCount counts the clients that have lost their opens, locks and layouts.
	RevokedClientCount int
}

// RevokeCertificates revokes the certificates of the host name. If keepsNewest is set, it spares the latest one.
func (t *Table) RevokeCertificates(name string, keepsNewest bool, revoker Revoker) (Revocation, error) {
	revoked, err := t.commitRevocation(name, keepsNewest)
	if err != nil {
		return Revocation{}, err
	}
	// A client that has ended its session still has its read handles.
	revoker.ExpireReadHandles()
	return Revocation{Certificates: revoked, RevokedClientCount: t.RevokeRefusedClients(revoker)}, nil
}

func (t *Table) commitRevocation(name string, keepsNewest bool) (revoked []Certificate, err error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	selected := slices.DeleteFunc(t.ListCertificates(), func(c Certificate) bool { return c.Name != name })
	if len(selected) == 0 {
		return nil, fmt.Errorf("host %.80q: %w", name, ErrNoHost)
	}
	if keepsNewest {
		selected = selected[:len(selected)-1]
	}
	for _, certificate := range selected {
		if !certificate.IsRevoked {
			certificate.IsRevoked = true
			revoked = append(revoked, certificate)
		}
	}
	var batch metastore.Batch
	t.record.changeEpoch = object.Epoch(t.leader.AllocateID())
	records.SetValue(&batch, makeExportsKey(), &t.record)
	return revoked, t.commitCertificates(&batch, revoked...)
}

// RevokeRefusedClients ends the state of the clients whose latest certificate is refused, and returns their count.
// It first waits for those whose host has a valid one. Each term calls it, because a failover can interrupt a revocation.
func (t *Table) RevokeRefusedClients(revoker Revoker) int {
	isValidBySerial := map[hostcert.Serial]bool{hostcert.NoCertificate: true}
	hasValidByHostID := map[uint32]bool{}
	for _, certificate := range t.ListCertificates() {
		if !certificate.IsRevoked {
			isValidBySerial[certificate.Serial], hasValidByHostID[certificate.Serial.GetHostID()] = true, true
		}
	}
	// A certificate that is added meanwhile is valid, and one that is revoked meanwhile gets a wait of its own.
	isRefused := func(_ netip.Addr, serial hostcert.Serial) bool {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		return !isValidBySerial[serial] && t.checkCertificate(serial) != nil
	}
	revokedCount := revoker.RevokeHosts(func(host netip.Addr, serial hostcert.Serial) bool {
		return isRefused(host, serial) && !hasValidByHostID[serial.GetHostID()]
	})
	for deadline := time.Now().Add(replacementTimeout); revoker.HasClient(isRefused) && time.Now().Before(deadline); {
		select {
		case <-time.After(replacementPollInterval):
		case <-t.leader.Done():
			return revokedCount
		}
	}
	if revokedCount += revoker.RevokeHosts(isRefused); revokedCount > 0 {
		// A request that was executing when its connection ended may have received a later handle.
		revoker.ExpireReadHandles()
		time.Sleep(coherence.LeaseDuration)
	}
	return revokedCount
}
