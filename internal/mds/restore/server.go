package restore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	identifyTimeout = 15 * time.Second
	// probeExpiryTimeout covers the second for which a server remembers the probes of a stopped MDS.
	probeExpiryTimeout = 3 * time.Second
	identifyInterval   = 100 * time.Millisecond
	callTimeout        = time.Minute
)

var errActiveMetadataServer = errors.New("a metadata server is running; stop every member before a restore")

// dataServer is a reachable data server, with a cursor over its objects.
type dataServer struct {
	client   *control.Client
	identity control.Identity
	// stored is the zero value for a server that joined after the backup.
	stored serverregistry.StoredServer
	header control.Header
	// sequence covers every status that has been read.
	sequence uint64

	// page holds the fenced objects that have not been taken, in ID order.
	page    []foundObject
	last    object.ID
	isAtEnd bool
}

// connectServers returns the reachable servers of the cluster, also with an error.
// It fails unless every other store of the backup is known to be gone or is skipped.
func connectServers(ctx context.Context, config Config, clusterID uint64, stored map[object.StoreID]serverregistry.StoredServer) ([]*dataServer, error) {
	addresses := slices.Clone(config.ControlAddresses)
	for _, server := range stored {
		addresses = append(addresses, server.ControlAddress)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	connected, failures := make([]*dataServer, len(addresses)), make([]error, len(addresses))
	var attempts sync.WaitGroup
	for index, address := range addresses {
		attempts.Go(func() { connected[index], failures[index] = connectServer(ctx, address, config.TLS) })
	}
	attempts.Wait()

	var problems []error
	serverByStore, isNamePresent := map[object.StoreID]*dataServer{}, map[string]bool{}
	for index, server := range connected {
		if server == nil {
			continue
		}
		identity := server.identity
		if identity.ClusterID != 0 && identity.ClusterID != clusterID {
			problems = append(problems, fmt.Errorf("data server %q at %s belongs to cluster %016x, but the backup to cluster %016x",
				identity.Name, addresses[index], identity.ClusterID, clusterID))
		}
		if serverByStore[identity.Store] != nil {
			server.client.Close()
			continue
		}
		server.stored = stored[identity.Store]
		serverByStore[identity.Store], isNamePresent[identity.Name] = server, true
	}
	servers := slices.Collect(maps.Values(serverByStore))
	if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, errActiveMetadataServer) }) {
		return servers, errActiveMetadataServer
	}
	for store, server := range stored {
		if serverByStore[store] == nil && !server.IsRetired && !isNamePresent[server.Name] && !slices.ContainsFunc(config.SkippedServers, admin.DataServer{Name: server.Name}.HasName) {
			problems = append(problems, fmt.Errorf("data server %q does not answer at %s; start it, give its new address, or skip it: %w",
				server.Name, server.ControlAddress, cmp.Or(failures[slices.Index(addresses, server.ControlAddress)], errors.New("another data server has that address"))))
		}
	}
	for index, address := range addresses {
		if failures[index] != nil && slices.Contains(config.ControlAddresses, address) {
			problems = append(problems, fmt.Errorf("data server at %s: %w", address, failures[index]))
		}
	}
	return servers, errors.Join(problems...)
}

func connectServer(ctx context.Context, address string, tlsConfig *tls.Config) (*dataServer, error) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	client, err := control.Dial(ctx, address, tlsConfig)
	if err != nil {
		return nil, err
	}
	identity, err := client.Identify(ctx)
	if err == nil && identity.IsDedicatedWitness() {
		err = errors.New("a dedicated witness has that address")
	}
	// The requests are counted, so that a stall of either process is not taken for a running MDS.
	for remaining := probeExpiryTimeout; err == nil && identity.IsProbed; remaining -= identifyInterval {
		time.Sleep(identifyInterval)
		if identity, err = client.Identify(ctx); err != nil || identity.IsProbed && remaining <= 0 {
			err = errActiveMetadataServer
		}
	}
	if err != nil {
		client.Close()
		return nil, err
	}
	return &dataServer{client: client, identity: identity, sequence: identity.BootSequence}, nil
}

// admit deposes every earlier metadata server.
func (s *dataServer) admit(ctx context.Context, clusterID, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s.header = control.Header{Term: term, Boot: s.identity.Boot}
	history := control.HistoryPosition{Term: term, Nonce: rand.Uint64()}
	if err := s.client.Admit(ctx, control.AdmitRequest{Boot: s.identity.Boot, ClusterID: clusterID, History: history}); err != nil {
		return fmt.Errorf("admit data server %q: %w", s.identity.Name, err)
	}
	return nil
}

// getRestoreEpoch returns an epoch above all that were allocated before the restore.
func getRestoreEpoch(term uint64) object.Epoch { return object.Epoch(metastore.GetFirstID(term)) }

// fillPage lists and fences the next objects if the page is empty. The fence stops
// the clients that still hold layouts, so each status is final.
func (s *dataServer) fillPage(ctx context.Context) error {
	if len(s.page) > 0 || s.isAtEnd {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	listed, err := s.client.List(ctx, control.ListRequest{Header: s.header, After: s.last, Limit: control.MaxFenceCount})
	if err != nil {
		return fmt.Errorf("list the objects of data server %q: %w", s.identity.Name, err)
	}
	if s.isAtEnd = len(listed.Objects) == 0; s.isAtEnd {
		return nil
	}
	fences := make([]object.Fence, len(listed.Objects))
	for index, id := range listed.Objects {
		fences[index] = object.Fence{Object: id, Epoch: getRestoreEpoch(s.header.Term), Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate}
	}
	fenced, err := s.client.Fence(ctx, control.FenceRequest{Header: s.header, Fences: fences})
	if err == nil && len(fenced.Statuses) != len(fences) {
		err = fmt.Errorf("the reply has %d statuses, expected %d", len(fenced.Statuses), len(fences))
	}
	if err != nil {
		return fmt.Errorf("fence the objects of data server %q: %w", s.identity.Name, err)
	}
	isContinuation, isRolledBack := s.stored.CheckDisk(s.identity)
	for index, id := range listed.Objects {
		s.page = append(s.page, foundObject{
			id: id, status: fenced.Statuses[index], store: s.identity.Store, boot: s.identity.Boot,
			prefix: fenced.Histories[index].Prefix, truncateEpoch: fenced.Histories[index].TruncateEpoch,
			rollbackEpoch: s.stored.RollbackEpoch, isRolledBack: isRolledBack, isContinuation: isContinuation, server: s,
		})
	}
	s.sequence, s.last = max(s.sequence, fenced.Sequence), listed.Objects[len(listed.Objects)-1]
	return nil
}
