package hostcert

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/secretfile"
)

const maxFileSize = 16 << 10

// encodeFile returns PEM that tlshd can read as its certificate, its trust store and its private key.
func encodeFile(leaf, root *x509.Certificate, privateKey ed25519.PrivateKey) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	return slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	), err
}

func parseFile(content []byte) (*tls.Config, error) {
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, err
	}
	if count := len(certificate.Certificate); count != 2 {
		return nil, fmt.Errorf("%d certificates, expected that of the host and that of the authority", count)
	}
	root, err := x509.ParseCertificate(certificate.Certificate[1])
	if err != nil {
		return nil, err
	}
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: makePool(root), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	certificate.Certificate = certificate.Certificate[:1]
	return newClientConfig(certificate, root), err
}

// File is a host's certificate file. It is safe for concurrent use.
type File struct {
	path   string
	name   string
	logger *slog.Logger

	mutex   sync.Mutex
	content []byte
	config  *tls.Config
	// hasWarned is true from a failed reload to the next successful one.
	hasWarned bool
}

// LoadFile reads the output of mirrorfs host add. It refuses a file that other users can access.
func LoadFile(path string, logger *slog.Logger) (*File, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: path, logger: logger}
	if err := f.reloadContent(); err != nil {
		return nil, err
	}
	f.name = getName(f.config)
	return f, nil
}

func getName(config *tls.Config) string { return config.Certificates[0].Leaf.Subject.CommonName }

func (f *File) reloadContent() error {
	content, err := secretfile.Read("host certificate", f.path, maxFileSize)
	if err != nil || f.config != nil && bytes.Equal(content, f.content) {
		return err
	}
	config, err := parseFile(content)
	if err != nil {
		return fmt.Errorf("host certificate %s is malformed, expected the output of mirrorfs host add: %w", f.path, err)
	}
	// The filehandles of a running client are valid only for its name.
	if name := getName(config); f.config != nil && name != f.name {
		return fmt.Errorf("host certificate %s names host %q, expected %q until a restart", f.path, name, f.name)
	}
	f.content, f.config = content, config
	return nil
}

// GetName returns the name of the host.
func (f *File) GetName() string { return f.name }

// GetClientConfig returns the configuration for a new connection, which must not be modified. It reads the
// file again, so a rotation needs no restart. While the file is unusable, the previous certificate stays in use.
func (f *File) GetClientConfig() *tls.Config {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.reloadContent()
	if err != nil && !f.hasWarned {
		f.logger.Warn("the previous host certificate stays in use", "error", err)
	}
	f.hasWarned = err != nil
	return f.config
}

// LoadClientConfig returns File.GetClientConfig for the file at path, or nil if path is empty.
func LoadClientConfig(path string, logger *slog.Logger) (getConfig func() *tls.Config, err error) {
	if path != "" {
		var file *File
		if file, err = LoadFile(path, logger); err == nil {
			getConfig = file.GetClientConfig
		}
	}
	return getConfig, err
}
