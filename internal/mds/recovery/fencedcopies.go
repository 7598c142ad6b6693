package recovery

// CountFencedCopies is CountAvailableCopies for the mirrors that the current round has
// fenced. The others may have damage or revoked writes that only an earlier round found.
func (f *File) CountFencedCopies() int {
	return f.countDomains(f.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && f.getServer(mirror).State == ServerUp && !mirror.isDamaged() && !mirror.isDamageReported && mirror.canSupplyData()
	}))
}
