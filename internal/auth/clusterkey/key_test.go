package clusterkey

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func saveNewKey(t *testing.T) (Key, string) {
	key, path := Generate(), filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, key.Save(path))
	return key, path
}

func TestSaveNeverReplacesAKey(t *testing.T) {
	key, path := saveNewKey(t)
	require.ErrorIs(t, Generate().Save(path), fs.ErrExist)
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, key.GetRing().encode(), loaded.GetRing().encode())
}

func TestLoadToleratesWindowsEditors(t *testing.T) {
	key, path := saveNewKey(t)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := "\ufeff\r\n" + strings.TrimSpace(string(text)) + "\r\n\r\n"
	require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, key.GetRing().encode(), loaded.GetRing().encode())
}

func TestLoadRefusesKeyReadableByOthers(t *testing.T) {
	_, path := saveNewKey(t)
	require.NoError(t, os.Chmod(path, 0o644))
	_, err := Load(path)
	require.ErrorContains(t, err, "chmod 600")
}

func TestMalformedKeyIsRefused(t *testing.T) {
	digits := strings.Repeat("ab", secretSize)
	for text, expectedMessage := range map[string]string{
		"":                              "0 words",
		digits:                          "does not start with",
		"mirrorfs-key-v2:" + digits:     "format version 2",
		"mirrorfs-key-v1:" + digits[2:]: "64 hexadecimal digits",
		"mirrorfs-key-v1:" + strings.Repeat("00", secretSize): "all zeros",
	} {
		_, err := parseRing(text)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestFormattingHidesTheSecret(t *testing.T) {
	require.Equal(t, "[cluster key] [cluster key]", fmt.Sprintf("%#v %x", Generate(), Generate()))
}

func performHandshake(t *testing.T, server, client *tls.Config) (serverError, clientError error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	serverResult := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			defer connection.Close()
			err = tls.Server(connection, server).Handshake()
		}
		serverResult <- err
	}()
	connection, clientError := tls.Dial("tcp", listener.Addr().String(), client)
	if clientError == nil {
		defer connection.Close()
	}
	return <-serverResult, clientError
}

func TestTLSRequiresTheKeyOnBothSides(t *testing.T) {
	key, otherKey := Generate(), Generate()
	serverError, clientError := performHandshake(t, key.ServerTLSConfig(), key.ClientTLSConfig())
	require.NoError(t, serverError)
	require.NoError(t, clientError)

	_, clientError = performHandshake(t, otherKey.ServerTLSConfig(), key.ClientTLSConfig())
	require.Error(t, clientError)

	otherClient := key.ClientTLSConfig()
	otherClient.GetClientCertificate = otherKey.ClientTLSConfig().GetClientCertificate
	serverError, _ = performHandshake(t, key.ServerTLSConfig(), otherClient)
	require.Error(t, serverError)
}

func TestPublicCertificateWithoutItsPrivateKeyIsRefused(t *testing.T) {
	key := Generate()
	certificate := *key.GetRing().active.getCertificate()
	certificate.PrivateKey = generateSecret().getCertificate().PrivateKey
	client := key.ClientTLSConfig()
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	serverError, _ := performHandshake(t, key.ServerTLSConfig(), client)
	require.ErrorContains(t, serverError, "invalid signature")

	server := key.ServerTLSConfig()
	server.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &certificate, nil }
	_, clientError := performHandshake(t, server, key.ClientTLSConfig())
	require.ErrorContains(t, clientError, "invalid signature")
}
