package history

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
)

// archiveVersion is the first of the two gob values in the gzip stream of an archive.
const archiveVersion = 1

// Archive is what one instance of a run on many machines observed.
type Archive struct {
	// Before is the status before the load.
	Before admin.Status
	Files  Files
}

// Save writes the archive to path.
func (a Archive) Save(path string) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	encoder := gob.NewEncoder(compressor)
	if err := errors.Join(encoder.Encode(archiveVersion), encoder.Encode(a), compressor.Close()); err != nil {
		return fmt.Errorf("encode the history %s: %w", path, err)
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}

func loadArchive(path string) (archive Archive, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return archive, err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return archive, err
	}
	decoder, version := gob.NewDecoder(decompressor), 0
	if err := decoder.Decode(&version); err != nil {
		return archive, err
	}
	if version != archiveVersion {
		return archive, fmt.Errorf("format version %d, but this program supports version %d", version, archiveVersion)
	}
	return archive, decoder.Decode(&archive)
}

// LoadArchives sets Files and Before from the archives of all instances.
func (i *Input) LoadArchives(paths []string) error {
	i.Files = Files{}
	for _, path := range paths {
		archive, err := loadArchive(path)
		if err != nil {
			return fmt.Errorf("history %s: %w", path, err)
		}
		i.Before = archive.Before
		i.Files.Merge(archive.Files)
	}
	return nil
}

// LoadEventLogs sets EventsByServer. Each data server in After must have a subdirectory
// of its name in directory, so that a forgotten log cannot hide a violation.
func (i *Input) LoadEventLogs(directory string) (err error) {
	i.EventsByServer = map[string][]eventlog.Event{}
	for _, server := range i.After.DataServers {
		path := filepath.Join(directory, server.Name)
		if _, err = os.Stat(path); err == nil {
			i.EventsByServer[server.Name], err = eventlog.ReadEvents(path)
		}
		if err != nil {
			return fmt.Errorf("event log of data server %s: %w", server.Name, err)
		}
	}
	return nil
}
