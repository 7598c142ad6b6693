package serverregistry

// ExpireReadHandles makes each data server refuse all earlier read handles, from its next probe on.
// Write handles have an owner, whose revocation fences them, so those of other clients stay valid.
func (r *Registry) ExpireReadHandles() { r.readWatermark.Raise(r.AllocateEpoch()) }
