package serverregistry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// dedicatedWitnesses holds the witnesses that are no data servers. They have no records:
// a term knows those that are selected, and those that announce themselves.
type dedicatedWitnesses struct {
	mutex sync.Mutex
	views []*View
}

// ListDedicatedWitnesses returns the witnesses that are no data servers, also the replaced and the dead ones.
func (r *Registry) ListDedicatedWitnesses() (views []*View) {
	r.updateDedicatedWitnesses(func(view *View) { views = append(views, new(*view)) })
	return views
}

func (r *Registry) updateDedicatedWitnesses(update func(*View)) {
	r.dedicated.mutex.Lock()
	defer r.dedicated.mutex.Unlock()
	for _, view := range r.dedicated.views {
		update(view)
	}
}

// addDedicatedWitness probes a new witness, or updates the description of a known one.
func (r *Registry) addDedicatedWitness(added quorum.Witness) {
	d := &r.dedicated
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := slices.IndexFunc(d.views, func(view *View) bool { return uint64(view.Store) == added.ID })
	if index < 0 {
		view := &View{Store: object.StoreID(added.ID), Server: recovery.Server{State: recovery.ServerConnecting}, isDedicatedWitness: true}
		index, d.views = len(d.views), append(d.views, view)
		go r.probeDedicatedWitness(index)
	}
	view := d.views[index]
	view.Name, view.ControlAddress, view.FailureDomain = added.Name, added.Address, r.domains.getSpelling(added.FailureDomain)
}

func (r *Registry) makeWitnessProbe(store object.StoreID) control.WitnessProbe {
	probe := control.WitnessProbe{Store: store}
	if r.isEstablished() {
		probe.Binding = control.WitnessBinding{
			ClusterID: r.history.clusterID, LineageID: r.config.Leader.GetWitnessConfig().LineageID, RestoreTerm: r.history.restoreTerm,
		}
	}
	return probe
}

func (r *Registry) probeDedicatedWitness(index int) {
	for isRunning := true; isRunning; isRunning = contexttime.Sleep(r.ctx, probeInterval) {
		probed := r.ListDedicatedWitnesses()[index]
		identity, err := queryServer(r.ctx, r.config.TLS, probed.ControlAddress, func(client *control.Client, ctx context.Context) (control.Identity, error) {
			return client.ProbeWitness(ctx, r.makeWitnessProbe(probed.Store))
		})
		isUp := err == nil && identity.Store == probed.Store
		r.updateDedicatedWitnesses(func(view *View) {
			switch {
			case view.Store != probed.Store:
				view.IsReplaced = view.IsReplaced || isUp && view.Name == probed.Name && view.State == recovery.ServerDown
			case isUp:
				view.State, view.DownTime, view.Policy, view.IsReplaced = recovery.ServerUp, time.Time{}, PolicyActive, false
			case view.DownTime.IsZero():
				view.State, view.DownTime = recovery.ServerDown, time.Now()
			}
		})
		if r.ListDedicatedWitnesses()[index].State != probed.State {
			if err != nil {
				r.config.Logger.Warn("dedicated witness is down", "name", probed.Name, "error", err)
			}
			r.notifyChange()
		}
	}
}

// removeDedicatedWitness gives up the named witness until it runs again. It returns ErrServerOnline if it does so now.
func (r *Registry) removeDedicatedWitness(name string) error {
	err := ErrUnknownServer
	r.updateDedicatedWitnesses(func(view *View) {
		if view.Name == name && view.State == recovery.ServerUp {
			err = fmt.Errorf("%w; first stop the witness", ErrServerOnline)
		} else if view.Name == name {
			view.Policy, err = PolicyDead, nil
		}
	})
	return err
}
