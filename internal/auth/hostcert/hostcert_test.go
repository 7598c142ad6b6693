package hostcert

import (
	"bytes"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

var (
	testAuthority = NewAuthority(clusterkey.Generate())
	testLogger    = slog.New(slog.DiscardHandler)
)

func issueFile(t *testing.T, authority *Authority, name string) []byte {
	issued, err := authority.IssueCertificate(name)
	require.NoError(t, err)
	return issued.FileContent
}

func loadContent(t *testing.T, content []byte) (*File, error) {
	path := filepath.Join(t.TempDir(), "host.pem")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return LoadFile(path, testLogger)
}

// splitBlocks returns the host's certificate, that of the authority, and the key.
func splitBlocks(content []byte) (blocks [][]byte) {
	const marker = "-----BEGIN"
	for _, block := range bytes.Split(content, []byte(marker))[1:] {
		blocks = append(blocks, append([]byte(marker), block...))
	}
	return blocks
}

func TestMalformedFilesGetAClearError(t *testing.T) {
	content := issueFile(t, testAuthority, "node1")
	own, foreign := splitBlocks(content), splitBlocks(issueFile(t, NewAuthority(clusterkey.Generate()), "node1"))
	for _, test := range []struct {
		content  []byte
		expected string
	}{
		{nil, "failed to find any PEM data"},
		{content[:len(content)-40], "PRIVATE KEY"},
		{slices.Concat(own[0], own[2]), "1 certificates"},
		{slices.Concat(own[0], own[1], foreign[2]), "private key does not match"},
		{slices.Concat(own[0], foreign[1], own[2]), "unknown authority"},
		{bytes.Replace(content, []byte("MII"), []byte("AAA"), 1), "malformed certificate"},
		{slices.Concat(own[0], bytes.Replace(own[1], []byte("MII"), []byte("AAA"), 1), own[2]), "malformed certificate"},
		{slices.Concat(content, make([]byte, maxFileSize)), "too large"},
	} {
		_, err := loadContent(t, test.content)
		require.ErrorContains(t, err, test.expected)
		require.ErrorContains(t, err, "host.pem")
	}
}

func TestFileMustBePrivate(t *testing.T) {
	edited := "\ufeff" + strings.ReplaceAll(string(issueFile(t, testAuthority, "node1")), "\n", "\r\n")
	file, err := loadContent(t, []byte(edited))
	require.NoError(t, err)
	require.NoError(t, os.Chmod(file.path, 0o640))
	_, err = LoadFile(file.path, testLogger)
	require.ErrorContains(t, err, "chmod 600")
}

func TestReloadTakesOnlyACertificateOfTheSameHost(t *testing.T) {
	file, err := loadContent(t, issueFile(t, testAuthority, "node1"))
	require.NoError(t, err)
	first := file.GetClientConfig()
	for _, content := range [][]byte{nil, issueFile(t, testAuthority, "node2")} {
		require.NoError(t, os.WriteFile(file.path, content, 0o600))
		require.Same(t, first, file.GetClientConfig())
	}
	require.NoError(t, os.WriteFile(file.path, issueFile(t, testAuthority, "node1"), 0o600))
	require.NotEqual(t, first.Certificates[0].Leaf.SerialNumber, file.GetClientConfig().Certificates[0].Leaf.SerialNumber)
}

func TestHostCertificateIsNoServerCertificate(t *testing.T) {
	file, err := loadContent(t, issueFile(t, testAuthority, serverDNSName))
	require.NoError(t, err)
	config := file.GetClientConfig()
	leaf := config.Certificates[0].Leaf
	_, err = leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs})
	require.ErrorContains(t, err, "key usage")
	require.Equal(t, []string{hostDNSName}, leaf.DNSNames)
	require.False(t, leaf.IsCA)
}

func TestInvalidNamesAreRefused(t *testing.T) {
	for _, name := range []string{"", "-node", "node 1", "node1\n", "a/b", "nöde", strings.Repeat("n", MaxNameLength+1)} {
		_, err := testAuthority.IssueCertificate(name)
		require.ErrorContains(t, err, "host name")
	}
}
