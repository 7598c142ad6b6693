package repair

// watchReservations retries the repairs that have found no target beside the reservations of others, once one of those has ended.
func (s *Scheduler) watchReservations() {
	for s.waitForCheck(nil) {
		if s.Registry.TakeAwaitedRelease() {
			s.requestRescan()
		}
	}
}
