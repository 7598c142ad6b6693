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
func (s *fileState) selectOnePerDomain(mirrors []*Mirror) (selected []*Mirror) {
	for _, mirror := range mirrors {
		if !sharesDomain(s.environment, mirror, selected) {
			selected = append(selected, mirror)
		}
	}
	return selected
}

func (s *fileState) countDomains(mirrors []*Mirror) int { return len(s.selectOnePerDomain(mirrors)) }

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
