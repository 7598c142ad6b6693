// Package clusterkey holds the secret that all servers and operators of one
// cluster share, and derives the TLS certificate and the signing keys from it.
package clusterkey

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

const (
	secretSize = 32
	// A key file holds one line: formatName, formatVersion, a colon and the secret in hexadecimal.
	formatName    = "mirrorfs-key-v"
	formatVersion = "1"
	maxFileSize   = 4096
	byteOrderMark = "\ufeff"
)

// Key is the secret of a cluster. The zero Key is not a valid key.
type Key struct {
	secret [secretSize]byte
}

// Generate returns a new random Key.
func Generate() Key {
	var key Key
	rand.Read(key.secret[:])
	return key
}

// IsZero reports whether the Key was neither generated nor loaded.
func (k Key) IsZero() bool { return k == Key{} }

// Format prints a placeholder for every verb, which keeps the secret out of logs.
func (k Key) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[cluster key]") }

// DeriveSecret returns a 32-byte secret that is independent of the secrets for other purposes.
func (k Key) DeriveSecret(purpose string) []byte {
	secret, err := hkdf.Key(sha256.New, k.secret[:], nil, "mirrorfs "+purpose, secretSize)
	if err != nil {
		panic(fmt.Sprintf("derive secret for %q: %v", purpose, err))
	}
	return secret
}

// Load reads a key file. It refuses a file that other users can access, and
// ignores a byte order mark, carriage returns and blank lines.
func Load(path string) (Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return Key{}, fmt.Errorf("load cluster key: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Key{}, fmt.Errorf("load cluster key: %w", err)
	}
	if info.IsDir() {
		return Key{}, fmt.Errorf("cluster key %s is a directory, expected a file", path)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return Key{}, fmt.Errorf("cluster key %s has mode %04o, which lets other users access it: run chmod 600 %s", path, mode, path)
	}
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	if err != nil {
		return Key{}, fmt.Errorf("load cluster key: %w", err)
	}
	key, err := parseKey(string(text))
	if err != nil {
		return Key{}, fmt.Errorf("cluster key %s: %w", path, err)
	}
	return key, nil
}

// parseKey decodes the text of a key file. Its errors never quote the secret.
func parseKey(text string) (Key, error) {
	words := strings.Fields(strings.TrimPrefix(text, byteOrderMark))
	if len(words) != 1 {
		return Key{}, fmt.Errorf("file holds %d words, expected one", len(words))
	}
	format, digits, hasColon := strings.Cut(words[0], ":")
	version, hasName := strings.CutPrefix(format, formatName)
	if !hasColon || !hasName {
		return Key{}, fmt.Errorf("file does not start with %q", formatName+formatVersion+":")
	}
	if version != formatVersion {
		return Key{}, fmt.Errorf("file has format version %s, but this program supports version %s", version, formatVersion)
	}
	secret, err := hex.DecodeString(digits)
	if err != nil || len(secret) != secretSize {
		return Key{}, fmt.Errorf("secret is not %d hexadecimal digits", 2*secretSize)
	}
	key := Key{secret: [secretSize]byte(secret)}
	if key.IsZero() {
		return Key{}, errors.New("secret is all zeros")
	}
	return key, nil
}

// Save creates a durable key file with mode 0600. If path exists, Save leaves
// it unchanged and returns an error that matches fs.ErrExist.
func (k Key) Save(path string) error {
	if err := createFileAtomically(path, fmt.Sprintf("%s%s:%x\n", formatName, formatVersion, k.secret)); err != nil {
		return fmt.Errorf("save cluster key %s: %w", path, err)
	}
	return nil
}

func createFileAtomically(path, content string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), ".cluster-key-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}
