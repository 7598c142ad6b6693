package metastore

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// database is the applied state.
type database struct {
	engine *pebble.DB
	// references is twice the number of users, plus 1 until close is called.
	references atomic.Int64
	unused     chan struct{}
}

// acquire keeps the engine open until release. It returns false if close has been called.
func (d *database) acquire() bool {
	if d.references.Add(2)&1 == 0 {
		d.release()
		return false
	}
	return true
}

func (d *database) release() {
	if d.references.Add(-2) == 0 {
		sendSignal(d.unused)
	}
}

// close waits for all users and closes the engine.
func (d *database) close() error {
	if d.references.Add(-1) != 0 {
		<-d.unused
	}
	return d.engine.Close()
}

func (d *database) get(key []byte) (value []byte, found bool, err error) {
	if !d.acquire() {
		return nil, false, ErrClosed
	}
	defer d.release()
	value, closer, err := d.engine.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, closer.Close()
}
