package simulation

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkShortage verifies that no outage counts as a lack of space. The full server of a damaged source is irreplaceable.
func (m *metadataServer) checkShortage() {
	m.count("shortages of space")
	usable := slices.DeleteFunc(m.ListStores(), func(id object.StoreID) bool {
		server := m.GetServer(id)
		return server.State == recovery.ServerDead || server.IsFull || server.IsDraining
	})
	hasDamagedFullSource := slices.ContainsFunc(m.file.Mirrors, func(mirror recovery.Mirror) bool {
		return mirror.Serial == m.file.Source && m.GetServer(mirror.Store).IsFull && m.getStore(mirror.Store).current.getObject(mirror.Serial).damaged != 0
	})
	hasOutage := slices.ContainsFunc(m.file.Mirrors, func(mirror recovery.Mirror) bool { return m.GetServer(mirror.Store).State == recovery.ServerDown })
	if m.countDomains(usable) >= recovery.MinimumMirrorCount && (!hasDamagedFullSource || hasOutage) {
		m.fail("true shortage", "stores %v have space; record %v", usable, describeRecord(&m.file.Record))
	}
}
