package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// ErrNoCluster means that a directory holds no cluster description.
var ErrNoCluster = errors.New("no local cluster")

const descriptionVersion = 1

// Names in a cluster's directory, beside the state directories of the servers.
const (
	descriptionFileName = "cluster.json"
	keyFileName         = "cluster.key"
	logDirectoryName    = "logs"
	runDirectoryName    = "run"
	mountDirectoryName  = "mount"
)

// description is the content of cluster.json.
type description struct {
	Version int    `json:"version"`
	Config  Config `json:"config"`
	// PortBlocks has enough blocks for the ports of every node in Config.
	PortBlocks portBlocks `json:"port_blocks"`
}

func loadDescription(directory string) (description, error) {
	path := filepath.Join(directory, descriptionFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return description{}, fmt.Errorf("%w in %s: %s does not exist", ErrNoCluster, directory, descriptionFileName)
	}
	if err != nil {
		return description{}, err
	}
	loaded, err := decodeDescription(content)
	if err != nil {
		return description{}, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

func decodeDescription(content []byte) (description, error) {
	var decoded description
	err := json.Unmarshal(content, &decoded)
	switch {
	case decoded.Version > descriptionVersion:
		return description{}, fmt.Errorf("format version %d is newer than version %d, which this program supports",
			decoded.Version, descriptionVersion)
	case err != nil:
		return description{}, err
	case decoded.Version != descriptionVersion:
		return description{}, fmt.Errorf("format version %d, expected %d", decoded.Version, descriptionVersion)
	}
	if err := decoded.Config.validate(); err != nil {
		return description{}, err
	}
	if expectedCount := countPortBlocks(decoded.Config); len(decoded.PortBlocks) != expectedCount {
		return description{}, fmt.Errorf("port block count %d, expected %d", len(decoded.PortBlocks), expectedCount)
	}
	return decoded, nil
}

// save replaces the description atomically and durably.
func (d description) save(directory string) error {
	content, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return err
	}
	return durabledir.ReplaceFile(filepath.Join(directory, descriptionFileName), 0o644, durabledir.WriteContent(append(content, '\n')))
}
