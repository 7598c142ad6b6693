package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: an outage is never a lack of space. A writer gets ErrNoSpace only if it could not
// write even with every server that is expected back, and only servers that it lacks are asked for space.

// minimumDeficitBytes is the free space below which a data server is full.
const minimumDeficitBytes = 1 << 20

// Deficit is the space that one server must gain before a file can use it.
type Deficit struct {
	Store  object.StoreID
	Server Server
	Bytes  uint64
}

// Shortage describes a file that can be written once the Deficits of DomainCount failure domains are covered.
type Shortage struct {
	File object.FileID
	// Writer is the client of the latest request for a grant, or zero.
	Writer clientstate.Key
	// GrantEpoch tells a wait from those that ended with a grant.
	GrantEpoch  object.Epoch
	DomainCount int
	Deficits    []Deficit
	// OfflineDeficits are those of the servers that are expected back, by their last reports. No purge is requested for them.
	OfflineDeficits []Deficit
}

// SelectDeficits returns the smallest of the deficits that can be covered, one for each missing
// failure domain. It returns nil if too few can.
func (s Shortage) SelectDeficits(canCover func(Deficit) bool) (selected []Deficit) {
	for _, deficit := range slices.SortedStableFunc(slices.Values(s.Deficits), func(a, b Deficit) int { return cmp.Compare(a.Bytes, b.Bytes) }) {
		if !canCover(deficit) || slices.ContainsFunc(selected, func(other Deficit) bool { return other.Server.SharesDomain(deficit.Server) }) {
			continue
		}
		if selected = append(selected, deficit); len(selected) == s.DomainCount {
			return selected
		}
	}
	return nil
}

// CanEndAfterOutage reports whether enough deficits can be covered once the offline servers have returned.
func (s Shortage) CanEndAfterOutage(canCover func(Deficit) bool) bool {
	s.Deficits = slices.Concat(s.Deficits, s.OfflineDeficits)
	return s.SelectDeficits(canCover) != nil
}

// explainShortage returns the refusal for a writer whose layout cannot be formed.
func (p *mirrorPlacer) explainShortage() error {
	shortage := p.measureShortage()
	shortage.Writer, shortage.GrantEpoch = p.requester, p.GrantEpoch
	isLackOfSpace := shortage.DomainCount > 0 && shortage.SelectDeficits(func(Deficit) bool { return true }) != nil
	if isLackOfSpace && !p.environment.RequestSpace(shortage) {
		return ErrNoSpace
	}
	return ErrMustWait
}

func (p *mirrorPlacer) measureShortage() Shortage {
	hasOutage := p.findMirror(func(mirror *Mirror) bool { return p.getServer(mirror).State == ServerDown }) != nil
	// A damaged source cannot be copied in full, so no other server can replace its own.
	if source := p.findMirrorBySerial(p.Source); p.hasDamagedSource() && !hasOutage {
		if _, hasComplete := p.selectWriteMirrors(); !hasComplete {
			return Shortage{File: p.ID, DomainCount: 1, Deficits: []Deficit{{Store: source.Store, Server: p.getServer(source), Bytes: minimumDeficitBytes}}}
		}
	}
	var usable []Server
	var deficits, offlineDeficits []Deficit
	for _, store := range p.environment.ListStores() {
		server := p.environment.GetServer(store)
		if server.State == ServerDead || server.IsDraining && p.findMirrorOnStore(store) == nil {
			continue
		}
		if missingBytes := p.measureDeficit(store, server); missingBytes == 0 {
			if !slices.ContainsFunc(usable, server.SharesDomain) {
				usable = append(usable, server)
			}
		} else if server.State == ServerUp {
			deficits = append(deficits, Deficit{Store: store, Server: server, Bytes: missingBytes})
		} else {
			offlineDeficits = append(offlineDeficits, Deficit{Store: store, Server: server, Bytes: missingBytes})
		}
	}
	hasUsableDomain := func(deficit Deficit) bool { return slices.ContainsFunc(usable, deficit.Server.SharesDomain) }
	return Shortage{
		File: p.ID, DomainCount: MinimumMirrorCount - len(usable),
		Deficits: slices.DeleteFunc(deficits, hasUsableDomain), OfflineDeficits: slices.DeleteFunc(offlineDeficits, hasUsableDomain),
	}
}

// measureDeficit returns the bytes that server lacks for the file's writer, by its latest report.
func (p *mirrorPlacer) measureDeficit(store object.StoreID, server Server) (missingBytes uint64) {
	if p.findMirrorOnStore(store) == nil && (server.IsFull || server.FreeBytes != 0) {
		placement := Placement{SharedBytesByStore: p.sharedBytesByStore}
		requiredBytes := placement.SubtractSharedBytes(p.getRequiredBytes(p.findMirror(p.isOnFullServer) != nil), store)
		missingBytes = requiredBytes - min(requiredBytes, server.FreeBytes)
	}
	if server.IsFull {
		return max(missingBytes, minimumDeficitBytes)
	}
	return missingBytes
}

func (p *mirrorPlacer) isOnFullServer(mirror *Mirror) bool { return p.getServer(mirror).IsFull }

// canOmitFullMirrors reports whether some of mirrors are on full servers, and the others suffice for a layout.
func (p *mirrorPlacer) canOmitFullMirrors(mirrors []*Mirror) bool {
	writable := slices.DeleteFunc(slices.Clone(mirrors), p.isOnFullServer)
	return len(writable) < len(mirrors) && p.countDomains(writable) >= MinimumMirrorCount
}
