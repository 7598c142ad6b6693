package clusterkey

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/secretfile"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// The first line of a key file holds the active secret: formatName, formatVersion,
// a colon and hexadecimal digits. During a rotation a second line has the same
// form, after nextPrefix or previousPrefix.
const (
	formatName     = "mirrorfs-key-v"
	formatVersion  = "1"
	nextPrefix     = "next:"
	previousPrefix = "previous:"
	fileMode       = 0o600
	maxFileSize    = 4096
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
	text, err := secretfile.Read("cluster key", path, maxFileSize)
	if err != nil {
		return nil, err
	}
	ring, err := parseRing(string(text))
	if err != nil {
		return nil, fmt.Errorf("cluster key %s: %w", path, err)
	}
	return ring, nil
}

// parseRing decodes the text of a key file. Its errors never quote a secret.
func parseRing(text string) (ring *Ring, err error) {
	words := strings.Fields(text)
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
func (k Key) Save(path string) error {
	if err := durabledir.CreateFile(path, fileMode, durabledir.WriteContent([]byte(k.GetRing().encode()))); err != nil {
		return fmt.Errorf("save cluster key %s: %w", path, err)
	}
	return nil
}

// replaceFile keeps the owner of path, so that a key that root rotates stays readable by the servers' user.
func (r *Ring) replaceFile(path string) error {
	err := durabledir.ReplaceFile(path, fileMode, func(file *os.File) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		_, err = file.WriteString(r.encode())
		return errors.Join(err, file.Chown(int(info.Sys().(*syscall.Stat_t).Uid), -1))
	})
	if err != nil {
		return fmt.Errorf("replace cluster key %s: %w", path, err)
	}
	return nil
}
