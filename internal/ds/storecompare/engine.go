package main

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/journalstore"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

// engine is the part of a storage engine that the workload uses.
type engine interface {
	Write(id object.ID, access fencing.Access, offset uint64, data []byte) error
	Read(id object.ID, access fencing.Access, offset uint64, buffer []byte) (int, error)
	Delete(id object.ID, epoch object.Epoch) error
	Sync() error
	Close() error
}

type logEngine struct{ *objectstore.Store }

func (e logEngine) Write(id object.ID, access fencing.Access, offset uint64, data []byte) error {
	return e.Store.Write(id, access, offset, data, false)
}

func (e logEngine) Read(id object.ID, access fencing.Access, offset uint64, buffer []byte) (int, error) {
	count, _, err := e.Store.Read(id, access, offset, buffer)
	return count, err
}

func (e logEngine) Delete(id object.ID, epoch object.Epoch) error {
	_, err := e.Fence([]objectstore.Fence{{Object: id, Epoch: epoch, IsDelete: true}})
	return err
}

func isNoSpace(err error) bool {
	return errors.Is(err, objectstore.ErrNoSpace) || errors.Is(err, journalstore.ErrNoSpace)
}

func openEngine(o options, fileSystem vfs.FS, directory string) (engine, error) {
	config := journalstore.Config{
		FileSystem: fileSystem, Directory: directory, CapacityBytes: o.capacityMiB << 20,
		JournalBytes: int(min(256, o.capacityMiB/32)) << 20, DirectAppendBytes: 64 << 10, CheckpointConcurrency: 32,
	}
	if o.isSlow {
		// A deep queue only delays the journal on a disk that serves one request at a time.
		config.CheckpointConcurrency = 4
	}
	switch o.engineName {
	case "log":
		store, err := objectstore.Open(objectstore.Config{FileSystem: fileSystem, Directory: directory, CapacityBytes: uint64(config.CapacityBytes)})
		return logEngine{store}, err
	case "journal-64k":
		return journalstore.Open(config)
	case "journal-1m":
		config.DirectAppendBytes = 1 << 20
		return journalstore.Open(config)
	}
	return nil, fmt.Errorf("unknown engine %q", o.engineName)
}
