package clusterkey

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// The first line of a key file holds the active secret: formatName, formatVersion,
// a colon and hexadecimal digits. During a rotation a second line has the same
// form, after nextPrefix or previousPrefix.
const (
	formatName     = "mirrorfs-key-v"
	formatVersion  = "1"
	nextPrefix     = "next:"
	previousPrefix = "previous:"
	maxFileSize    = 4096
	byteOrderMark  = "\ufeff"
)

// Load reads a key file. It refuses a file that other users can access, and
// ignores a byte order mark, carriage returns and blank lines.
func Load(path string) (Key, error) {
	ring, err := readRing(path)
	if err != nil {
		return Key{}, err
	}
	return newKey(ring), nil
}

func readRing(path string) (*Ring, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load cluster key: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("load cluster key: %w", err)
	}
	if info.IsDir() {
		return nil, fmt.Errorf("cluster key %s is a directory, expected a file", path)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("cluster key %s has mode %04o, which lets other users access it: run chmod 600 %s", path, mode, path)
	}
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	if err != nil {
		return nil, fmt.Errorf("load cluster key: %w", err)
	}
	ring, err := parseRing(string(text))
	if err != nil {
		return nil, fmt.Errorf("cluster key %s: %w", path, err)
	}
	return ring, nil
}

// parseRing decodes the text of a key file. Its errors never quote a secret.
func parseRing(text string) (ring *Ring, err error) {
	words := strings.Fields(strings.TrimPrefix(text, byteOrderMark))
	if len(words) != 1 && len(words) != 2 {
		return nil, fmt.Errorf("file holds %d words, expected one, or two during a rotation", len(words))
	}
	ring = new(Ring)
	if ring.active, err = parseSecret(words[0]); err != nil || len(words) == 1 {
		return ring, err
	}
	if word, isNext := strings.CutPrefix(words[1], nextPrefix); isNext {
		ring.next, err = parseSecret(word)
	} else if word, isPrevious := strings.CutPrefix(words[1], previousPrefix); isPrevious {
		ring.previous, err = parseSecret(word)
	} else {
		err = fmt.Errorf("second secret does not start with %q or %q", nextPrefix, previousPrefix)
	}
	return ring, err
}

func parseSecret(word string) (*Secret, error) {
	format, digits, hasColon := strings.Cut(word, ":")
	version, hasName := strings.CutPrefix(format, formatName)
	if !hasColon || !hasName {
		return nil, fmt.Errorf("secret does not start with %q", formatName+formatVersion+":")
	}
	if version != formatVersion {
		return nil, fmt.Errorf("file has format version %s, but this program supports version %s", version, formatVersion)
	}
	value, err := hex.DecodeString(digits)
	if err != nil || len(value) != secretSize {
		return nil, fmt.Errorf("secret is not %d hexadecimal digits", 2*secretSize)
	}
	if [secretSize]byte(value) == [secretSize]byte{} {
		return nil, errors.New("secret is all zeros")
	}
	return newSecret([secretSize]byte(value)), nil
}

func (r *Ring) encode() string {
	encodeLine := func(prefix string, secret *Secret) string {
		if secret == nil {
			return ""
		}
		return fmt.Sprintf("%s%s%s:%x\n", prefix, formatName, formatVersion, secret.value)
	}
	return encodeLine("", r.active) + encodeLine(nextPrefix, r.next) + encodeLine(previousPrefix, r.previous)
}

// Save creates a durable key file with mode 0600. If path exists, Save leaves
// it unchanged and returns an error that matches fs.ErrExist.
func (k Key) Save(path string) error { return k.GetRing().writeFile(path, os.Link) }

// writeFile writes a temporary file with mode 0600, and lets publish give it the name path.
func (r *Ring) writeFile(path string, publish func(temporaryPath, path string) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("save cluster key %s: %w", path, err)
		}
	}()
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
	_, err = file.WriteString(r.encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}

// replaceKeepingOwner keeps a key that root rotates readable by the servers' user.
func replaceKeepingOwner(temporaryPath, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := os.Chown(temporaryPath, int(info.Sys().(*syscall.Stat_t).Uid), -1); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
