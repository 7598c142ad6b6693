package localcluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

const (
	certificateFileName = "host.pem"
	certificateHostName = "localhost"
)

// CertificatePath returns the path of the certificate file of the cluster's own clients, or "" without Config.RequiresTLS.
func (c *Cluster) CertificatePath() string {
	if !c.description.Config.RequiresTLS {
		return ""
	}
	return filepath.Join(c.directory, certificateFileName)
}

// ensureCertificate issues the file at CertificatePath if it is missing, or its host has no valid certificate.
func (c *Cluster) ensureCertificate(ctx context.Context) error {
	path := c.CertificatePath()
	if path == "" {
		return nil
	}
	certificates, err := c.admin.ListHosts(ctx)
	if err != nil {
		return err
	}
	isUsable := func(c admin.HostCertificate) bool {
		return c.Name == certificateHostName && c.State == admin.CertificateValid
	}
	if _, err := os.Stat(path); err == nil && slices.ContainsFunc(certificates, isUsable) {
		return nil
	}
	_, err = c.admin.IssueCertificateFile(ctx, c.key, certificateHostName, path)
	return err
}
