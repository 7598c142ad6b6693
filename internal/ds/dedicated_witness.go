package ds

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/witnessstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const witnessIDFormatVersion = 1

// dedicatedWitness implements control.DedicatedWitnessService for a server without an object store.
type dedicatedWitness struct {
	config  Config
	witness witnessService
	stop    context.CancelCauseFunc
	binding *witnessBinding
}

func (w *dedicatedWitness) Identify() control.Identity {
	return control.Identity{
		Name: w.config.Name, FailureDomain: w.config.FailureDomain, ControlAddress: w.config.AdvertisedControlAddress,
		Store: w.witness.id, ClusterID: w.binding.current.Load().ClusterID,
	}
}

func (w *dedicatedWitness) ProbeWitness(_ context.Context, probe control.WitnessProbe) (control.Identity, error) {
	err := w.binding.checkDisk()
	if err == nil && probe.Store == w.witness.id {
		err = w.binding.adoptBinding(probe.Binding)
	}
	return w.Identify(), err
}

func (w *dedicatedWitness) MergeWitnessRecord(_ context.Context, request control.WitnessRequest) (witness.Reply, error) {
	if err := w.binding.checkLineage(request.Record.LineageID); err != nil {
		return witness.Reply{}, err
	}
	return w.witness.mergeRecord(request, w.stop)
}

// RunWitness serves only as a witness, until ctx ends or the disk fails, and returns the cause. Of config it
// needs the names, Directory, Key, ControlListener, AdvertisedControlAddress, Announce and Logger.
func RunWitness(ctx context.Context, config Config) error {
	defer config.ControlListener.Close()
	if err := config.checkValues(); err != nil {
		return err
	}
	if err := durabledir.Create(vfs.Default, config.Directory); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(vfs.Default.PathJoin(config.Directory, objectstore.LockFileName))
	if err != nil {
		return fmt.Errorf("lock %s, which another server may be using: %w", config.Directory, err)
	}
	defer lock.Close()
	id, err := loadWitnessID(config.Directory)
	if err != nil {
		return err
	}
	binding, err := loadWitnessBinding(config.Directory, config.Logger)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := &dedicatedWitness{config, witnessService{id, witnessstore.New(vfs.Default, config.Directory, config.Logger)}, stop, binding}
	var diskChecks sync.WaitGroup
	defer diskChecks.Wait()
	diskChecks.Go(func() { stop(binding.runDiskChecks(ctx)) })
	config.Logger.Info("witness started", "name", config.Name, "id", id, "control_address", config.AdvertisedControlAddress)
	// Only the announcements tell a new leader of a witness that it has not selected.
	go config.runAnnouncements(ctx, w.Identify)
	tlsConfig := config.Key.ServerTLSConfig()
	stop(config.acceptControlConnections(ctx, func(ctx context.Context, transport net.Conn, permit *connlimit.Permit) error {
		return control.ServeWitnessConnection(ctx, transport, tlsConfig, w, permit.MarkAuthenticated)
	}))
	return errors.Join(context.Cause(ctx), w.witness.records.Close())
}

// loadWitnessID gives an empty or damaged directory a new ID, so that it does not answer for the records that it has lost.
func loadWitnessID(directory string) (id object.StoreID, _ error) {
	file := recordfile.File{FileSystem: vfs.Default, Path: vfs.Default.PathJoin(directory, "id"), FormatVersion: witnessIDFormatVersion}
	record := xdr.Func(func(c *xdr.Codec) { xdr.Uint64(c, &id) })
	err := file.ReadRecord(record)
	if errors.Is(err, recordfile.ErrDamaged) || err == nil && id == 0 {
		id = object.StoreID(rand.Uint64() | 1)
		err = file.ReplaceRecord(record)
	}
	return id, err
}
