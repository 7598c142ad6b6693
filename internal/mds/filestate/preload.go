package filestate

import (
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// preloadChunkLength is the number of files that share one database iterator.
const preloadChunkLength = 512

// loadIntents returns the stored intents by client. It reads the records and inodes of
// their files in key order, which costs far less than one read in each reclaim.
func (t *Table) loadIntents() (map[clientstate.Key][]object.FileID, error) {
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	var chunk []object.FileID
	preloadChunk := func() {
		files := chunk
		chunk = nil
		t.counts.intents.Add(int64(len(files)))
		readers.Go(func() error { return errors.Join(t.preloadRecords(files), t.namespace.PreloadInodes(files)) })
	}
	intents := map[clientstate.Key][]object.FileID{}
	err := records.ScanKeys(t.leader, records.MakeKey(records.PrefixIntent), nil, func(key, _ []byte) bool {
		file, client := object.FileID(records.GetKeyField(key, 0)), clientstate.Key(records.GetKeyField(key, 1))
		intents[client] = append(intents[client], file)
		if chunk = append(chunk, file); len(chunk) == preloadChunkLength {
			preloadChunk()
		}
		return true
	})
	preloadChunk()
	return intents, errors.Join(err, readers.Wait())
}

// preloadRecords adds the entries of the ascending files, which have intents, to a table that is not in use yet.
func (t *Table) preloadRecords(files []object.FileID) error {
	keys := make([][]byte, len(files))
	for index, id := range files {
		keys[index] = makeFileKey(id)
	}
	return t.leader.GetSorted(keys, func(index int, value []byte) error {
		stored := storedRecord{record: &recovery.Record{}}
		if err := records.DecodeValue(keys[index], value, &stored); err != nil {
			return err
		}
		entry := &Entry{id: files[index]}
		shard := &t.shards[entry.id%shardCount]
		shard.mutex.Lock()
		shard.entries[entry.id] = entry
		shard.mutex.Unlock()
		return t.initializeEntry(entry, stored)
	})
}
