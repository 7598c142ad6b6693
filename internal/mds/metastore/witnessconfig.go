package metastore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

const (
	// witnessTimeout limits one call to a witness, which can include two syncs of its disk.
	witnessTimeout    = 4 * time.Second
	witnessRetryDelay = 25 * time.Millisecond
	// deadWitnessTimeout limits the wait for a witness that was declared dead, but may still be running.
	deadWitnessTimeout = time.Second

	// witnessConfigKey holds the quorum.Config as JSON.
	witnessConfigKey = minimumKey + "witness-config"
	// legacyWitnessesKey holds the witnesses of three members of release ca1c134a, until the first quorum.Config.
	legacyWitnessesKey = minimumKey + "witnesses"
)

// WitnessCall merges update into the record of target, and returns once the result is durable.
type WitnessCall func(ctx context.Context, target quorum.Witness, update witness.Record) (witness.Reply, error)

// callWitness is safe for concurrent use.
func (n *node) callWitness(ctx context.Context, target quorum.Witness, update witness.Record) (witness.Reply, error) {
	if address, found := n.addressByWitness.Load(target.ID); found {
		target.Address = address.(string)
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	return n.config.CallWitness(ctx, target, update)
}

// loadWitnessConfigs returns the applied configuration and every later one in the durable log. It must run on the node goroutine.
func (n *node) loadWitnessConfigs() ([]quorum.Config, error) {
	applied := n.applier.applied.getValue()
	entries, err := n.index.readEntries(applied.id.Index+1, n.index.getLastID().Index+1, math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("read the log after index %d: %w", applied.id.Index, err)
	}
	provisional := quorum.Config{LineageID: n.state.LineageID}
	configs := []quorum.Config{provisional}
	if n.config.CallWitness == nil {
		return configs, nil
	}
	if n.config.isReplicated() {
		err = applied.database.decodeJSON(legacyWitnessesKey, &configs[0].Current.Witnesses)
	}
	if err = errors.Join(err, applied.database.decodeJSON(witnessConfigKey, &configs[0])); configs[0].LineageID != n.state.LineageID {
		configs[0] = provisional
	}
	for _, entry := range entries {
		for data := entry.Data; len(data) > 0 && err == nil; {
			var decoded write
			switch decoded, data, err = decodeWrite(data); {
			case string(decoded.key) == witnessConfigKey:
				configs = append(configs, quorum.Config{})
				err = json.Unmarshal(decoded.value, &configs[len(configs)-1])
			case string(decoded.key) == legacyWitnessesKey && !decoded.isDelete:
				configs = append(configs, provisional)
				err = json.Unmarshal(decoded.value, &configs[len(configs)-1].Current.Witnesses)
			}
		}
	}
	return configs, err
}

// decodeJSON leaves result unchanged if key is absent.
func (d *database) decodeJSON(key string, result any) error {
	value, found, err := d.getValue([]byte(key))
	if !found {
		return err
	}
	return json.Unmarshal(value, result)
}

// ListRequiredWitnesses returns the witnesses that a campaign of this member calls. It reads
// them from the log, because the blocked candidate may so far only have voted for another member.
func (s *Store) ListRequiredWitnesses(ctx context.Context) ([]quorum.Witness, error) {
	configs, err := queryNode(ctx, s, s.node.loadWitnessConfigs)
	var sets []quorum.Set
	for _, config := range configs {
		sets = append(sets, config.ListSets()...)
	}
	return quorum.ListWitnesses(sets...), err
}

// SetWitnessAddress overrides the stored address of a witness, which no leader can change without a quorum of them.
func (s *Store) SetWitnessAddress(id uint64, address string) {
	s.node.addressByWitness.Store(id, address)
}

// SetWitnessAddress is Store.SetWitnessAddress.
func (l *Leader) SetWitnessAddress(id uint64, address string) {
	l.witnesses.node.addressByWitness.Store(id, address)
}

// ResumeCampaign makes a member without a leader campaign, unless it does already. Until
// there is a leader, its elections do not wait for the witnesses in lossByID.
func (s *Store) ResumeCampaign(lossByID map[uint64]quorum.Loss) {
	n := s.node
	n.postEvent(func() {
		if n.raft == nil || n.leaderID.getValue() != 0 {
			return
		}
		if n.lossByWitness = lossByID; n.campaign == nil {
			n.startCampaign()
		}
	})
}

// GetWitnessConfig returns the witnesses. Next is set until SetWitnesses has succeeded, also in a later term.
func (l *Leader) GetWitnessConfig() quorum.Config { return *l.witnesses.config.Load() }

// SetWitnesses durably replaces the witnesses in the steps that quorum.Config describes. It
// fails if too few of either set answer. Calls must not be concurrent.
func (l *Leader) SetWitnesses(ctx context.Context, next quorum.Set, lossByID map[uint64]quorum.Loss) error {
	config := l.GetWitnessConfig()
	if current := config.Current; !current.Equal(next) {
		// This also creates the files of new witnesses before a commit waits for them.
		if err := l.writeCommittedPosition(ctx, next, next.IsCommitQuorum, nil); err != nil {
			return err
		}
		config.Next = &next
		l.witnesses.setConfig(config)
		if err := l.commitWitnessConfig(ctx, config); err != nil {
			return err
		}
		canRetire := func(hasEntry quorum.Subset) bool { return current.CanRetire(next, hasEntry, lossByID) }
		if err := l.writeCommittedPosition(ctx, current, canRetire, lossByID); err != nil {
			return err
		}
	}
	// Every entry after the following one must reach the new witnesses.
	config.Current = next
	l.witnesses.setConfig(config)
	config.Next = nil
	if err := l.commitWitnessConfig(ctx, config); err != nil {
		return err
	}
	l.witnesses.setConfig(config)
	return nil
}

func (l *Leader) commitWitnessConfig(ctx context.Context, config quorum.Config) error {
	value, err := json.Marshal(config)
	if err != nil {
		return err
	}
	var batch Batch
	batch.Set([]byte(witnessConfigKey), value)
	batch.Delete([]byte(legacyWitnessesKey))
	l.Submit(&batch)
	return l.WaitDurable(ctx)
}

// writeCommittedPosition sends the committed position to all of set, and returns once isEnough is true of those that have stored it.
// It also waits briefly for those that lossByID declares dead, because one that misses the position could confirm an older log.
func (l *Leader) writeCommittedPosition(ctx context.Context, set quorum.Set, isEnough func(quorum.Subset) bool, lossByID map[uint64]quorum.Loss) error {
	w := l.witnesses
	tail := witness.Tail{Base: witness.Position{Term: l.term, Index: l.GetCommittedIndex()}}
	type result struct {
		id  uint64
		err error
	}
	results := make(chan result, len(set.Witnesses))
	for _, target := range set.Witnesses {
		go func() {
			_, err := w.writeTail(target, tail)
			results <- result{target.ID, err}
		}()
	}
	hasStored := map[uint64]bool{}
	for err := error(nil); !isEnough(func(id uint64) bool { return hasStored[id] }); {
		if len(hasStored) == len(set.Witnesses) {
			return fmt.Errorf("too few of %d witnesses have stored index %d: %w", len(set.Witnesses), tail.Base.Index, err)
		}
		select {
		case received := <-results:
			hasStored[received.id], err = received.err == nil, errors.Join(err, received.err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	isDeadAndPending := func(target quorum.Witness) bool {
		_, hasResult := hasStored[target.ID]
		return !hasResult && lossByID[target.ID] == quorum.DeclaredDead
	}
	for timeout := time.After(deadWitnessTimeout); slices.ContainsFunc(set.Witnesses, isDeadAndPending); {
		select {
		case received := <-results:
			hasStored[received.id] = received.err == nil
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
