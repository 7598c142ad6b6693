package nfsserver

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// createKey identifies a creating OPEN across sessions. The Go client has one open-owner for each open.
type createKey struct {
	// identityHash names the client, whose key changes if its lease expires meanwhile.
	identityHash uint64
	// requestHash covers the path to the directory, the name, the open-owner and any verifier.
	requestHash uint64
}

type interruptedCreate struct {
	file   object.FileID
	expiry time.Time
}

// interruptedCreates holds the files that an OPEN created just before its session
// was lost. Only a Linux host's OPEN is replayed on the lost session. Any other's
// repetition on the next session opens that file instead of creating another.
// Until then, or until the entry's expiry, the file is not destroyed, as if it were open.
// The entry itself stays for replayRetention after its expiry.
type interruptedCreates struct {
	leader   *metastore.Leader
	lifetime time.Duration
	// count lets every other OPEN skip the lock.
	count atomic.Int64
	mutex sync.Mutex
	byKey map[createKey]interruptedCreate
}

func makeInterruptedCreateKey(key createKey, file object.FileID) []byte {
	return records.MakeKey(records.PrefixInterruptedCreate, key.identityHash, key.requestHash, uint64(file))
}

func loadInterruptedCreates(leader *metastore.Leader, lifetime time.Duration) (*interruptedCreates, error) {
	i := &interruptedCreates{leader: leader, lifetime: lifetime, byKey: map[createKey]interruptedCreate{}}
	err := records.ScanKeys(leader, records.MakeKey(records.PrefixInterruptedCreate), nil, func(stored, _ []byte) bool {
		key := createKey{records.GetKeyField(stored, 0), records.GetKeyField(stored, 1)}
		i.addFile(key, object.FileID(records.GetKeyField(stored, 2)))
		return true
	})
	return i, err
}

func (i *interruptedCreates) addFile(key createKey, file object.FileID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	var batch metastore.Batch
	if old, found := i.byKey[key]; found {
		batch.Delete(makeInterruptedCreateKey(key, old.file))
	}
	batch.Set(makeInterruptedCreateKey(key, file), nil)
	i.leader.Submit(&batch)
	i.byKey[key] = interruptedCreate{file: file, expiry: time.Now().Add(i.lifetime)}
	i.count.Store(int64(len(i.byKey)))
}

func (i *interruptedCreates) findFile(key createKey) (object.FileID, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	create, found := i.byKey[key]
	return create.file, found
}

func (i *interruptedCreates) hasFile(file object.FileID) bool {
	if i.count.Load() == 0 {
		return false
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, create := range i.byKey {
		if create.file == file && time.Now().Before(create.expiry) {
			return true
		}
	}
	return false
}

// removeWhere removes the matching entries together with batch.
func (i *interruptedCreates) removeWhere(batch *metastore.Batch, isRemoved func(createKey, interruptedCreate) bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for key, create := range i.byKey {
		if isRemoved(key, create) {
			batch.Delete(makeInterruptedCreateKey(key, create.file))
			delete(i.byKey, key)
		}
	}
	i.leader.Submit(batch)
	i.count.Store(int64(len(i.byKey)))
}

// removeExpiredCreates releases the file of each expired entry, and removes the entry replayRetention later.
// Each call in between releases the file again. That is idempotent, so no entry records it.
func (s *Server) removeExpiredCreates() {
	now := time.Now()
	var files []object.FileID
	s.interruptedCreates.removeWhere(new(metastore.Batch), func(_ createKey, create interruptedCreate) bool {
		if now.After(create.expiry) {
			files = append(files, create.file)
		}
		return now.After(create.expiry.Add(replayRetention))
	})
	for _, file := range files {
		s.ReleaseUnlinkedFile(file)
	}
}

// computeCreateHash returns the requestHash of the compound's first creating OPEN, if it has one.
func (c *compound) computeCreateHash() (hash uint64, found bool) {
	for _, op := range c.operations {
		switch args := op.args.(type) {
		case *nfs4.PutFHArgs:
			hash = xxh3.Hash(args.FileHandle)
		case *nfs4.LookupArgs:
			hash = xxh3.HashStringSeed(args.Name, hash)
		case *nfs4.OpenArgs:
			if args.CreateMode == nfs4.CreateExclusive41 {
				hash = xxh3.HashSeed(args.Verifier[:], hash)
			}
			return xxh3.HashStringSeed(args.Owner.Owner, xxh3.HashStringSeed(args.Name, hash)), args.Create
		}
	}
	return 0, false
}

// findInterruptedCreate returns the file that an earlier attempt of the compound's creating OPEN has created.
func (c *compound) findInterruptedCreate() (key createKey, file object.FileID, found bool) {
	if c.interruptedCreates.count.Load() == 0 {
		return key, 0, false
	}
	hash, isCreate := c.computeCreateHash()
	if !isCreate {
		return key, 0, false
	}
	key = createKey{c.request.ComputeIdentityHash(), hash}
	file, found = c.interruptedCreates.findFile(key)
	return key, file, found
}

// resumesCreate reports whether a later OPEN of the compound needs no directory, because it has already created its file.
func (c *compound) resumesCreate() bool {
	_, _, found := c.findInterruptedCreate()
	return found
}

// resumeInterruptedCreate opens the file that an earlier attempt of this OPEN
// created, whatever its name is now. isResumed is false if there was no such attempt.
func (o *opening) resumeInterruptedCreate(size *uint64) (isResumed bool, err error) {
	key, file, found := o.findInterruptedCreate()
	if !found {
		return false, nil
	}
	o.request.IsCreator, o.result.AttributesSet = true, o.args.Attributes.Mask
	inode, err := o.namespace.GetInode(file)
	if err == nil {
		err = o.registerCreator(&inode, size)
	}
	if errors.Is(err, syscall.ESTALE) || errors.Is(err, errNameChanged) {
		// The file was destroyed while its creator had no lease. Other clients may have
		// written to it, and the missing flag tells the creator that this content is gone.
		o.result.Flags &^= nfs4.OpenResultPreserveUnlinked
		err = o.openReplacement(file, size)
	}
	if err == nil {
		var batch metastore.Batch
		o.addReplayRecord(&batch, o.request.File)
		o.interruptedCreates.removeWhere(&batch, func(other createKey, _ interruptedCreate) bool { return other == key })
	}
	return true, err
}

// openReplacement serves a creator whose file another client has removed before it was open.
// The creator gets an empty, unlinked file with the same ID, which others may have seen.
func (o *opening) openReplacement(file object.FileID, size *uint64) error {
	decoded, err := decodeSettableAttributes(&o.args.Attributes, namespace.TypeRegular, o.credentials.UID)
	if err != nil {
		return err
	}
	inode, err := o.namespace.RecreateOrphan(o.credentials, file, decoded.changes, decoded.umask)
	if err != nil {
		return err
	}
	return o.registerCreator(&inode, size)
}
