package fsclient

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// relayDelay gives the metadata server time to replace a mirror, so that the failure
	// of a data server does not send the writes of all its clients through the metadata server.
	relayDelay = 5 * time.Second
	// relayDuration is the time until the client tries the mirrors again.
	relayDuration = 30 * time.Second
)

// mirrorOutage is a series of writes of one file that could not reach a mirror. If the layouts keep
// listing that mirror, the metadata server reaches it and has no replacement, so it relays the writes.
type mirrorOutage struct {
	devices                    []nfs4.DeviceID
	startTime, lastFailureTime time.Time
}

func (l *layoutState) recordUnreachableMirrors(failed *layout, failures []mirrorio.Failure) {
	for _, failure := range failures {
		if _, isReply := errors.AsType[nfs3.Status](failure.Err); isReply {
			continue
		}
		if l.outage == nil {
			l.outage = &mirrorOutage{startTime: time.Now()}
		}
		l.outage.lastFailureTime = time.Now()
		if device := failed.devices[failure.MirrorIndex]; !slices.Contains(l.outage.devices, device) {
			l.outage.devices = append(l.outage.devices, device)
		}
	}
}

// needsRelay reports whether the writes under the read-write layout go through the metadata server.
func (l *layoutState) needsRelay() bool {
	o := l.outage
	return o != nil && o.lastFailureTime.Sub(o.startTime) >= relayDelay && time.Since(o.lastFailureTime) < relayDuration &&
		slices.ContainsFunc(l.write.devices, func(device nfs4.DeviceID) bool { return slices.Contains(o.devices, device) })
}

// relayWrite has the metadata server send started to the mirrors of current, whose
// stateid was stateID at the start. It runs without the mutex.
func (s *fileState) relayWrite(current *layout, stateID nfs4.StateID, started writeback.Write) {
	var reply nfs4.WriteResult
	wasSent := false
	err := s.client.session.Send(current.ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
		compound.Add(&s.putFH, nil)
		// The first attempt could still reach a mirror, so a second one needs the epoch of a new grant.
		if !wasSent {
			compound.Add(&nfs4.WriteArgs{StateID: stateID, Offset: started.Offset, Stability: nfs4.FileSync, Data: started.Data}, &reply)
		}
		wasSent = true
	}})
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if err == nil && int(reply.Count) == len(started.Data) {
		s.writes.log.FinishWrite(started.Sequence, writeback.Written)
		return
	}
	s.writes.log.FinishWrite(started.Sequence, writeback.Unknown)
	s.releaseFailedLayout()
}
