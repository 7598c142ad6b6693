package serverregistry

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// ErrLeaderElected means that a call for Leaderless must go to the leader.
var ErrLeaderElected = errors.New("a leader has been elected meanwhile")

// Leaderless stands in for the Registry on a member whose election waits for witnesses. It stores
// nothing, because a new log entry would prevent the replay of theirs. It is safe for concurrent use.
type Leaderless struct {
	Store  *metastore.Store
	TLS    *tls.Config
	Logger *slog.Logger

	mutex sync.Mutex
	// identityByName has the latest announcements.
	identityByName map[string]control.Identity
	declarations   []Declaration
}

// Declaration is one call of DeclareDead.
type Declaration struct {
	ServerName string
	// PolicyChangeCount is the one that this member had applied. A higher one reveals a later command to another member.
	PolicyChangeCount uint64
}

// loadViews returns the stored servers and the dedicated witnesses, all as down. It needs the mutex.
func (l *Leaderless) loadViews(ctx context.Context) (views []*View, _ error) {
	witnesses, err := l.Store.ListRequiredWitnesses(ctx)
	if err != nil {
		return nil, err
	}
	err = l.Store.ScanApplied(records.MakeKey(records.PrefixServer), func(key, value []byte) error {
		var record serverRecord
		err := records.DecodeValue(key, value, &record)
		views = append(views, &View{
			Server: recovery.Server{FailureDomain: record.FailureDomain}, Store: record.Store, Name: record.Name,
			NFSAddress: record.NFSAddress, ControlAddress: record.ControlAddress, Policy: record.Policy, IsReplaced: record.IsReplaced,
			PolicyChangeCount: record.PolicyChangeCount,
		})
		return err
	})
	for _, required := range witnesses {
		if required.IsDedicated {
			views = append(views, &View{Store: object.StoreID(required.ID), Name: required.Name, ControlAddress: required.Address, isDedicatedWitness: true})
		}
	}
	for _, view := range views {
		view.State = recovery.ServerDown
		if slices.ContainsFunc(l.declarations, func(declaration Declaration) bool { return declaration.ServerName == view.Name }) {
			view.Policy = PolicyDead
		}
		if identity, found := l.identityByName[view.Name]; found {
			view.ControlAddress, view.IsReplaced = identity.ControlAddress, identity.Store != view.Store
		}
	}
	sortViews(views)
	return views, err
}

// resumeCampaign needs the mutex.
func (l *Leaderless) resumeCampaign(ctx context.Context) error {
	// The change that causes this call is not repeated, so it must take effect even if its caller has gone.
	views, err := l.loadViews(context.WithoutCancel(ctx))
	lossByID := map[uint64]quorum.Loss{}
	for _, view := range views {
		lossByID[uint64(view.Store)] = getLoss(view.Policy, view.IsReplaced)
	}
	l.Store.ResumeCampaign(lossByID)
	return err
}

// Announce tells the election of a witness that has started, possibly with another address or another disk.
func (l *Leaderless) Announce(ctx context.Context, identity control.Identity) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.identityByName == nil {
		l.identityByName = map[string]control.Identity{}
	}
	previous := l.identityByName[identity.Name]
	if previous.Store == identity.Store && previous.Boot == identity.Boot && previous.ControlAddress == identity.ControlAddress {
		return nil
	}
	l.identityByName[identity.Name] = identity
	l.Store.SetWitnessAddress(uint64(identity.Store), identity.ControlAddress)
	return l.resumeCampaign(ctx)
}

// DeclareDead lets the election proceed without the named server.
func (l *Leaderless) DeclareDead(ctx context.Context, name string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Reset may have run already, and the name would then reach the leader of some later election.
	if l.Store.GetStatus().LeaderID != 0 {
		return ErrLeaderElected
	}
	views, err := l.loadViews(ctx)
	declaration, isKnown := Declaration{ServerName: name}, false
	for _, view := range views {
		if view.Name == name {
			declaration.PolicyChangeCount, isKnown = max(declaration.PolicyChangeCount, view.PolicyChangeCount), true
		}
	}
	if err == nil && !isKnown {
		return fmt.Errorf("%w %q", ErrUnknownServer, name)
	}
	l.declarations = append(l.declarations, declaration)
	l.Logger.Info("a server is declared dead before the election", "server", name)
	return l.resumeCampaign(ctx)
}

// Reset follows an election. It returns the declarations, which the leader must store.
func (l *Leaderless) Reset() (declarations []Declaration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	declarations, l.declarations, l.identityByName = l.declarations, nil, nil
	return declarations
}

// ProbeServers returns the stored servers and the dedicated witnesses. Those that answer now are up.
func (l *Leaderless) ProbeServers(ctx context.Context) ([]*View, error) {
	l.mutex.Lock()
	views, err := l.loadViews(ctx)
	l.mutex.Unlock()
	var probes sync.WaitGroup
	for _, view := range views {
		probes.Go(func() {
			if identity, err := identifyServer(ctx, l.TLS, view.ControlAddress); err == nil && identity.Store == view.Store {
				view.State, view.Boot = recovery.ServerUp, identity.Boot
			}
		})
	}
	probes.Wait()
	return views, err
}
