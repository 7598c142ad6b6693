package metastore

import (
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/release"
)

// paddedVersion is a program version in a fixed-size message.
type paddedVersion [64]byte

var ownVersion = func() (padded paddedVersion) {
	copy(padded[:], release.GetVersion())
	return padded
}()

func (v paddedVersion) String() string { return strings.TrimRight(string(v[:]), "\x00") }
