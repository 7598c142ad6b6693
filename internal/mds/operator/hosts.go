package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/exporttable"
)

// ListHosts implements admin.Hosts.
func (b *Backend) ListHosts(ctx context.Context) ([]admin.HostCertificate, error) {
	return b.describeCertificates(b.Exports.ListCertificates()...), b.finishCall(ctx, nil)
}

// AddHost implements admin.Hosts.
func (b *Backend) AddHost(ctx context.Context, certificate admin.HostCertificate) (admin.HostCertificate, error) {
	added, err := b.Exports.AddCertificate(certificate.Name, certificate.Serial, certificate.KeyFingerprint)
	if errors.Is(err, exporttable.ErrInvalidCertificate) {
		err = fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	return b.describeCertificates(added)[0], b.finishPolicyChange(ctx, err)
}

// RevokeHost implements admin.Hosts.
func (b *Backend) RevokeHost(ctx context.Context, request admin.RevokeHostRequest) (admin.HostRevocation, error) {
	revocation, err := b.Exports.RevokeCertificates(request.Name, request.KeepsNewest, b.NewRevoker())
	if errors.Is(err, exporttable.ErrNoHost) {
		err = fmt.Errorf("%w: %w", admin.ErrNotFound, err)
	}
	result := admin.HostRevocation{Certificates: b.describeCertificates(revocation.Certificates...), RevokedClientCount: revocation.RevokedClientCount}
	return result, b.finishPolicyChange(ctx, err)
}

func (b *Backend) describeCertificates(certificates ...exporttable.Certificate) []admin.HostCertificate {
	descriptions := []admin.HostCertificate{}
	for _, c := range certificates {
		state := admin.CertificateKeyRetired
		if c.IsRevoked {
			state = admin.CertificateRevoked
		} else if slices.ContainsFunc(b.Key.GetRing().ListSecrets(), func(secret *clusterkey.Secret) bool { return fmt.Sprint(secret) == c.KeyFingerprint }) {
			state = admin.CertificateValid
		}
		descriptions = append(descriptions, admin.HostCertificate{Name: c.Name, Serial: c.Serial, KeyFingerprint: c.KeyFingerprint, IssueTime: c.IssueTime, State: state})
	}
	return descriptions
}
