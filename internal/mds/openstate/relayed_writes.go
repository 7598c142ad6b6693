package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The mount option sync does not cover stores to a shared mapping, whose flush under a layout can end with dirty pages and without an error.
// A descriptor with O_RDWR therefore uses no layout. Linux can hang in a flush that moves to the metadata server halfway,
// so all of a host's write descriptors of one file take the path of the first. A reclaim does not tell that path, so it is durable.

// relayState tells whether the write descriptors of a holder use layouts.
type relayState uint8

const (
	relayNone relayState = iota
	// relayPossible means that the first OPEN for writing has asked for both modes, or that its writes must be examined by package padding.
	relayPossible
	// relayActive means that the reply to such an OPEN has told the host to use no layout.
	relayActive
)

// addWriteDescriptor adds the write access of request to o, an open of h.
func (t *Table) addWriteDescriptor(f *file, h *holder, o *open, request OpenRequest) {
	hasChanged := false
	if !h.hasWriteOpen() && (!request.IsReclaim || h.unreclaimed == nil) {
		wasActive := h.relay == relayActive
		if h.relay = relayNone; (request.Access == ShareBoth || f.mayHaveOutdatedPages(h)) && !request.isRestoration() {
			h.relay = relayPossible
		} else if request.WasRelayed {
			h.relay = relayActive
		}
		hasChanged = wasActive || h.relay == relayActive
	}
	if !request.isRestoration() || o.access&ShareWrite == 0 && h.relay != relayActive {
		o.layoutUserCount++
	}
	if o.access |= ShareWrite; hasChanged {
		t.saveRecord(f, h)
	}
}

// RelayMappableOpen is RelayOpen for a host whose other descriptors use layouts. It returns true if relayPossible applied to the host's first write descriptor.
func (t *Table) RelayMappableOpen(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (isRelayed bool) {
	t.visitOpen(client, id, stateID, func(f *file, o *open) {
		h := f.holderByClient[client]
		if isRelayed = h.relay != relayNone && o.layoutUserCount > 0; !isRelayed {
			return
		}
		if o.layoutUserCount--; h.relay != relayActive {
			h.relay = relayActive
			t.saveRecord(f, h)
		}
	})
	return isRelayed
}

// HasRelayedWrites reports whether client has a file open for writing, and RelayMappableOpen applies.
func (t *Table) HasRelayedWrites(client clientstate.Key, id object.FileID) (isRelayed bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { isRelayed = h.hasRelayedWrites() })
	return isRelayed
}

func (h *holder) hasRelayedWrites() bool { return h.relay == relayActive && h.hasWriteOpen() }

// RecordLayoutUser records that client asks for a write layout, so one of its descriptors is not relayed.
func (t *Table) RecordLayoutUser(client clientstate.Key, id object.FileID) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		wasActive := h.relay == relayActive
		if h.relay = relayNone; !wasActive {
			return
		}
		for _, o := range h.opens {
			if o.access&ShareWrite != 0 {
				o.layoutUserCount = max(o.layoutUserCount, 1)
			}
		}
		t.saveRecord(f, h)
	})
}
