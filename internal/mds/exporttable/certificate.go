package exporttable

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxCertificateCount limits the certificates that are not revoked.
const MaxCertificateCount = 1 << 16

const maxFingerprintLength = 64

// Errors about host certificates.
var (
	ErrUnknownCertificate = errors.New("the host certificate is not registered")
	ErrRevokedCertificate = errors.New("the host certificate is revoked")
	ErrInvalidCertificate = errors.New("cannot register the certificate")
	ErrNoHost             = errors.New("no certificate has this name")
)

// Certificate is the record of an issued host certificate. It outlasts the revocation.
type Certificate struct {
	Serial hostcert.Serial
	Name   string
	// KeyFingerprint is hostcert.Issued.KeyFingerprint.
	KeyFingerprint string
	IssueTime      time.Time
	IsRevoked      bool
	// issueOrder increases with each registration, whatever the clock does.
	issueOrder uint64
}

// CodeXDR implements xdr.Value.
func (c *Certificate) CodeXDR(codec *xdr.Codec) {
	issueSeconds := c.IssueTime.Unix()
	xdr.Uint64(codec, &c.Serial)
	xdr.String(codec, &c.Name, hostcert.MaxNameLength)
	xdr.String(codec, &c.KeyFingerprint, maxFingerprintLength)
	xdr.Int64(codec, &issueSeconds)
	xdr.Bool(codec, &c.IsRevoked)
	xdr.Uint64(codec, &c.issueOrder)
	c.IssueTime = time.Unix(issueSeconds, 0)
}

func (t *Table) loadCertificates() error {
	return records.ScanValues(t.leader, records.MakeKey(records.PrefixHostCertificate), func(_ []byte, stored *Certificate) {
		t.certificateBySerial[stored.Serial] = *stored
	})
}

// checkCertificate requires one of the mutexes.
func (t *Table) checkCertificate(serial hostcert.Serial) error {
	if serial == hostcert.NoCertificate {
		return nil
	}
	switch stored, found := t.certificateBySerial[serial]; {
	case !found:
		return ErrUnknownCertificate
	case stored.IsRevoked:
		return ErrRevokedCertificate
	}
	return nil
}

// ListCertificates returns all certificates, ordered by name and then by age, the oldest first.
func (t *Table) ListCertificates() []Certificate {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(t.certificateBySerial), func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.issueOrder, b.issueOrder))
	})
}

// AddCertificate registers a certificate, and returns its record. Earlier ones of the
// host stay valid. A repeated call changes nothing, so it cannot undo a revocation.
func (t *Table) AddCertificate(name string, serial hostcert.Serial, keyFingerprint string) (Certificate, error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if stored, found := t.certificateBySerial[serial]; found {
		return stored, nil
	}
	added := Certificate{Serial: serial, Name: name, KeyFingerprint: keyFingerprint, IssueTime: time.Now().Truncate(time.Second)}
	if err := t.checkAddition(added); err != nil {
		return Certificate{}, fmt.Errorf("%w: %w", ErrInvalidCertificate, err)
	}
	added.issueOrder = t.leader.AllocateID()
	return added, t.commitCertificates(new(metastore.Batch), added)
}

func (t *Table) checkAddition(added Certificate) error {
	validCount := 0
	for _, stored := range t.certificateBySerial {
		if !stored.IsRevoked {
			validCount++
		}
	}
	switch {
	case validCount >= MaxCertificateCount:
		return fmt.Errorf("the cluster has its limit of %d certificates that are not revoked", MaxCertificateCount)
	case added.Serial.GetHostID() == 0:
		return fmt.Errorf("serial %v is not that of a host", added.Serial)
	case len(added.KeyFingerprint) > maxFingerprintLength:
		return fmt.Errorf("key fingerprint of %d bytes, expected at most %d", len(added.KeyFingerprint), maxFingerprintLength)
	}
	return hostcert.CheckName(added.Name)
}

// commitCertificates stores changed together with batch, and closes the connections that it affects.
func (t *Table) commitCertificates(batch *metastore.Batch, changed ...Certificate) error {
	addCertificates(batch, changed)
	if err := t.commitPolicyChange(batch); err != nil {
		return err
	}
	t.updateVerdicts(func() {
		for _, certificate := range changed {
			t.certificateBySerial[certificate.Serial] = certificate
		}
	})
	return nil
}

func addCertificates(batch *metastore.Batch, certificates []Certificate) {
	for _, certificate := range certificates {
		records.SetValue(batch, records.MakeKey(records.PrefixHostCertificate, uint64(certificate.Serial)), &certificate)
	}
}
