package recovery

import "slices"

// Invariant: redundancy is counted in failure domains, never in mirrors. Every read-write layout
// spans at least MinimumMirrorCount of them, and a file without evidence has at most one
// mirror in each. GrantWrite enforces the first rule, and planRepair and checkDomains the second.

// SharesDomain reports whether two different servers can fail together.
func (s Server) SharesDomain(other Server) bool {
	return s.FailureDomain != "" && s.FailureDomain == other.FailureDomain
}

// sharesDomain reports whether one of others is in the failure domain of mirror.
func sharesDomain(environment Environment, mirror *Mirror, others []*Mirror) bool {
	server := environment.GetServer(mirror.Store)
	return slices.ContainsFunc(others, func(other *Mirror) bool { return server.SharesDomain(environment.GetServer(other.Store)) })
}

// selectOnePerDomain returns the first of mirrors in each failure domain.
func (f *File) selectOnePerDomain(mirrors []*Mirror) (selected []*Mirror) {
	for _, mirror := range mirrors {
		if !sharesDomain(f.environment, mirror, selected) {
			selected = append(selected, mirror)
		}
	}
	return selected
}

func (f *File) countDomains(mirrors []*Mirror) int { return len(f.selectOnePerDomain(mirrors)) }

// FindMisplacedMirror returns a mirror that is in the failure domain of an earlier one, or nil.
func (r *Record) FindMisplacedMirror(environment Environment) *Mirror {
	for index := 1; index < len(r.Mirrors); index++ {
		server := environment.GetServer(r.Mirrors[index].Store)
		for earlierIndex := range index {
			if server.SharesDomain(environment.GetServer(r.Mirrors[earlierIndex].Store)) {
				return &r.Mirrors[index]
			}
		}
	}
	return nil
}

// checkDomains starts a repair if two mirrors are in one failure domain, as after a change of a server's domain.
func (f *File) checkDomains() {
	if f.Evidence != 0 {
		return
	}
	if mirror := f.FindMisplacedMirror(f.environment); mirror != nil {
		f.addEvidence(EvidenceRelocation, mirror.Store)
	}
}

// checkMirrorCount starts a repair if PlaceMirrors has found too few servers, and reports whether it did.
func (f *File) checkMirrorCount() bool {
	isMissing := f.Evidence == 0 && len(f.Mirrors) < int(f.MirrorCount)
	if isMissing {
		f.addEvidence(EvidenceMirrorCount, 0)
	}
	return isMissing
}
