package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

const (
	listHostsPath  = "/v1/list-hosts"
	addHostPath    = "/v1/add-host"
	revokeHostPath = "/v1/revoke-host"
)

// maxRevocationDuration includes the time that clients get to reconnect with another certificate.
const maxRevocationDuration = 10 * time.Second

// maxPolicySaveDuration covers two transfers of the rules and certificates to a data server that does not answer.
const maxPolicySaveDuration = 10 * time.Second

// Hosts is the part of Backend that manages host certificates.
type Hosts interface {
	// ListHosts returns all certificates, ordered by name and then by age, the oldest first.
	ListHosts(ctx context.Context) ([]HostCertificate, error)
	// AddHost registers the Name, Serial and KeyFingerprint of a certificate.
	AddHost(ctx context.Context, certificate HostCertificate) (HostCertificate, error)
	// RevokeHost revokes certificates, and ends the access of the clients that use them.
	RevokeHost(ctx context.Context, request RevokeHostRequest) (HostRevocation, error)
}

// CertificateState tells whether the servers accept a certificate.
type CertificateState string

// Values of CertificateState.
const (
	CertificateValid   CertificateState = "valid"
	CertificateRevoked CertificateState = "revoked"
	// CertificateKeyRetired means that the cluster key no longer has the secret that issued the certificate.
	CertificateKeyRetired CertificateState = "key-retired"
)

// HostCertificate describes an issued certificate.
type HostCertificate struct {
	Name   string          `json:"name"`
	Serial hostcert.Serial `json:"serial"`
	// KeyFingerprint names the secret of the cluster key that has issued it.
	KeyFingerprint string           `json:"key_fingerprint"`
	IssueTime      time.Time        `json:"issue_time"`
	State          CertificateState `json:"state"`
}

// RevokeHostRequest selects the certificates of one host.
type RevokeHostRequest struct {
	Name        string `json:"name"`
	KeepsNewest bool   `json:"keeps_newest"`
}

// HostRevocation is the effect of RevokeHost.
type HostRevocation struct {
	Certificates []HostCertificate `json:"certificates"`
	// RevokedClientCount counts the clients that have lost their opens and locks.
	RevokedClientCount int `json:"revoked_client_count"`
}

func registerHosts(mux *http.ServeMux, backend Backend) {
	registerCall(mux, listHostsPath, func(ctx context.Context, _ request) ([]HostCertificate, error) {
		return backend.ListHosts(ctx)
	})
	registerCall(mux, addHostPath, func(ctx context.Context, r HostCertificate) (HostCertificate, error) {
		return backend.AddHost(ctx, r)
	})
	registerCall(mux, revokeHostPath, func(ctx context.Context, r RevokeHostRequest) (HostRevocation, error) {
		return backend.RevokeHost(ctx, r)
	})
}

// ListHosts implements Hosts.
func (c *Client) ListHosts(ctx context.Context) (certificates []HostCertificate, err error) {
	err = c.call(ctx, listHostsPath, request{}, &certificates)
	return certificates, err
}

// AddHost implements Hosts.
func (c *Client) AddHost(ctx context.Context, certificate HostCertificate) (added HostCertificate, err error) {
	err = c.callPolicyChange(ctx, addHostPath, certificate, &added)
	return added, err
}

// RevokeHost implements Hosts.
func (c *Client) RevokeHost(ctx context.Context, request RevokeHostRequest) (revocation HostRevocation, err error) {
	err = c.callPolicyChange(ctx, revokeHostPath, request, &revocation)
	return revocation, err
}

// callPolicyChange is call for a change of an export rule or a certificate.
func (c *Client) callPolicyChange(ctx context.Context, path string, request, reply any) error {
	timeout := attemptTimeout + maxRevocationDuration + maxPolicySaveDuration
	extended := &Client{config: c.config, httpClient: &http.Client{Timeout: timeout, Transport: c.httpClient.Transport}}
	return extended.call(ctx, path, request, reply)
}

// IssueCertificateFile issues a certificate for the host name, registers it, and then publishes it at path.
// The private key never leaves this process. It replaces no file but a certificate of the same host.
func (c *Client) IssueCertificateFile(ctx context.Context, key clusterkey.Key, name, path string) (added HostCertificate, err error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return added, fmt.Errorf("output file %s is a pipe or a device, expected a regular file", path)
	}
	issued, err := hostcert.NewAuthority(key).IssueCertificate(name)
	if err != nil {
		return added, err
	}
	switch existing, err := hostcert.LoadFile(path, slog.New(slog.DiscardHandler)); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return added, fmt.Errorf("cannot replace the existing output file: %w", err)
	case existing.GetName() != name:
		return added, fmt.Errorf("cannot replace %s: it is the certificate of host %q, expected %q", path, existing.GetName(), name)
	}
	err = durabledir.ReplaceFile(path, 0o600, func(file *os.File) (err error) {
		if _, err = file.Write(issued.FileContent); err == nil {
			added, err = c.AddHost(ctx, HostCertificate{Name: name, Serial: issued.Serial, KeyFingerprint: issued.KeyFingerprint})
		}
		return err
	})
	if err != nil {
		return added, fmt.Errorf("write the certificate of %s to %s: %w", name, path, err)
	}
	return added, nil
}
