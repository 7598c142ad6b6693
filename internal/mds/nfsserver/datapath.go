package nfsserver

import (
	"errors"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxRelayBytes limits the requests and the READ replies of all hosts whose I/O passes through the
// metadata server. A third of it is for large WRITEs. See journal/relayed-linux-hosts.md.
const maxRelayBytes = 384 << 20

// updateDataPath applies event to the client of the compound, and returns its data path.
func (c *compound) updateDataPath(event clientstate.PathEvent) clientstate.DataPath {
	if !c.hasRequest {
		return c.sessions.GetDataPath(c.client)
	}
	return c.sessions.UpdateDataPath(&c.request, event, c.peer.access.DeclaresLinuxSync)
}

// applyDataPath follows each SEQUENCE. Only the connections that carry file data share the
// relay's memory, so no other client ever waits for it.
func (c *compound) applyDataPath() {
	if c.updateDataPath(clientstate.EventRequest) != clientstate.PathDirect {
		c.connection.conn.JoinMemoryPool(c.relayMemory)
	}
}

// offersLayouts reports whether the mount that asks for the layout types may enable pNFS. A host that uses
// pNFS keeps the offer: a remount asks again, and would drop the layout driver beneath its layouts.
func (c *compound) offersLayouts() bool {
	return !c.wouldBypassTLS() && c.updateDataPath(clientstate.EventMount) != clientstate.PathRelayed
}

// wouldBypassTLS reports whether a layout, even an indirect one, would make a client with TLS send clear text.
func (c *compound) wouldBypassTLS() bool {
	return c.peer.certificate != hostcert.NoCertificate && c.profile.Has(clientstate.UsesKernelLayoutDriver)
}

// relayNewOpen adds a threshold to the attributes for a withdrawn host's OPEN for writing, and for a direct host's with O_RDWR or beside outdated pages.
// That descriptor then never enters the layout code, so no recall or recovery can interrupt its flushes.
func (c *compound) relayNewOpen(file object.FileID, attributes *nfs4.Attributes) {
	if !c.hasExecuted(nfs4.OpOpen) || !c.isWriteOpen() || !c.skipsFlushInRecovery() {
		return
	}
	relayOpen := c.opens.RelayMappableOpen
	if c.sessions.GetDataPath(c.client).IsWithdrawn() {
		relayOpen = c.opens.RelayOpen
	}
	if relayOpen(c.client, file, c.current.stateID) {
		attributes.Mask.Set(nfs4.AttrMDSThreshold)
		attributes.MDSThreshold = []nfs4.SizeThreshold{{LayoutType: nfs4.LayoutTypeFlexFiles, ReadSize: math.MaxInt64, WriteSize: math.MaxInt64}}
	}
}

// awaitAttributesOfRelayedOpen makes an OPEN that may need relayNewOpen wait in place of its GETATTR. If that
// fails, Linux keeps the open without a threshold, and fetches the attributes with a request that cannot have one.
func (o *opening) awaitAttributesOfRelayedOpen(file object.FileID) error {
	mayBeRelayed := o.request.Access == openstate.ShareBoth || o.sessions.GetDataPath(o.client).IsWithdrawn() ||
		o.opens.HasRelayedWrites(o.client, file) || o.opens.GetAccess(o.client, file) == openstate.ShareRead && o.opens.MayHaveOutdatedPages(o.client, file)
	if !mayBeRelayed || !o.skipsFlushInRecovery() {
		return nil
	}
	minimumSize, err := o.layouts.RefreshAttributes(o.ctx, o.client, file)
	if err != nil {
		return err
	}
	o.refreshedOpen = refreshedOpen{file, minimumSize}
	return o.layouts.CheckAttributeAccess(o.client, file)
}

// refreshedOpen is the result of the Layouts.RefreshAttributes in awaitAttributesOfRelayedOpen.
type refreshedOpen struct {
	file        object.FileID
	minimumSize uint64
}

// refreshAttributes is Layouts.RefreshAttributes. After a refreshedOpen it does not fail for a later event, which is concurrent with that open.
func (c *compound) refreshAttributes(file object.FileID) (minimumSize uint64, err error) {
	minimumSize, err = c.layouts.RefreshAttributes(c.ctx, c.client, file)
	if errors.Is(err, nfs4.ErrDelay) && c.refreshedOpen.file == file {
		return c.refreshedOpen.minimumSize, nil
	}
	return minimumSize, err
}

func (c *compound) isWriteOpen() bool {
	return slices.ContainsFunc(c.operations, func(op operation) bool {
		args, isOpen := op.args.(*nfs4.OpenArgs)
		return isOpen && args.ShareAccess&nfs4.ShareAccessWrite != 0
	})
}

// hasRelayedWrites reports whether the host writes file only through the metadata server.
func (c *compound) hasRelayedWrites(file object.FileID) bool {
	return c.isRelayed() || c.skipsFlushInRecovery() && c.opens.HasRelayedWrites(c.client, file)
}

// limitRelayMemory precedes a READ or WRITE of file.
func (c *compound) limitRelayMemory(file object.FileID) {
	if c.hasRelayedWrites(file) {
		c.connection.conn.JoinMemoryPool(c.relayMemory)
	}
}

// checkRelayedWrites precedes the grant of a write layout. Linux asks for one in each OPEN, before it has the threshold.
func (c *compound) checkRelayedWrites(file object.FileID) error {
	if !c.skipsFlushInRecovery() {
		return nil
	}
	if c.isOpenWithGrant() && c.opens.HasRelayedWrites(c.client, file) {
		return nfs4.ErrLayoutTryLater
	}
	c.opens.RecordLayoutUser(c.client, file)
	return nil
}

func (c *compound) isRelayed() bool {
	return c.sessions.GetDataPath(c.client) == clientstate.PathRelayed
}
