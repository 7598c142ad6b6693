package objectstore

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var modelSeedCount = flag.Uint64("model-seeds", 8, "number of seeds for the model test")

// modelObject is the reference implementation of one object. Its blocks are never changed in place.
type modelObject struct {
	state          fencing.State
	writeEpoch     object.Epoch
	writeCount     uint64
	writeTime      int64
	prefix         object.CurrentPrefix
	truncateEpoch  object.Epoch
	contentByBlock map[uint64][]byte
	written        []span
}

func (m modelObject) clone() modelObject {
	blocks := map[uint64][]byte{}
	maps.Copy(blocks, m.contentByBlock)
	m.contentByBlock, m.written = blocks, slices.Clone(m.written)
	return m
}

func (m *modelObject) putBytes(offset uint64, data []byte) {
	for len(data) > 0 {
		block := make([]byte, blockSize)
		copy(block, m.contentByBlock[offset/blockSize])
		count := copy(block[offset%blockSize:], data)
		m.contentByBlock[offset/blockSize] = block
		offset, data = offset+uint64(count), data[count:]
	}
}

func (m *modelObject) getBytes(bytes span) []byte {
	var data []byte
	for offset := bytes.start - bytes.start%blockSize; offset < bytes.end; offset += blockSize {
		data = append(data, make([]byte, blockSize)...)
		copy(data[len(data)-blockSize:], m.contentByBlock[offset/blockSize])
	}
	return data[bytes.start%blockSize:][:bytes.end-bytes.start]
}

// setState drops everything beyond the new length.
func (m *modelObject) setState(state fencing.State) {
	m.state = state
	m.putBytes(state.Length, make([]byte, blockSize))
	maps.DeleteFunc(m.contentByBlock, func(block uint64, _ []byte) bool { return block*blockSize >= state.Length })
	for i := range m.written {
		m.written[i].end = min(m.written[i].end, state.Length)
	}
}

func (m *modelObject) getDigest(blocks span) object.Digest {
	var total summary
	for block, content := range m.contentByBlock {
		if block >= blocks.start && block < blocks.end {
			total = total.add(blockPointer{location: makeLocation(1, 1), checksum: computeChecksum(content)}.getSummary(block))
		}
	}
	return total.digest
}

func (m *modelObject) getInfo() Info {
	info := Info{MinimumEpoch: m.state.MinimumEpoch, Presence: m.state.Presence}
	if info.Presence == fencing.Present {
		info.Prefix, info.TruncateEpoch = m.prefix, m.truncateEpoch
		info.Status = object.Status{Length: m.state.Length, Digest: m.getDigest(span{0, maxBlockCount}), WriteEpoch: m.writeEpoch, WriteCount: m.writeCount, WriteTime: m.writeTime}
		for _, content := range m.contentByBlock {
			info.Status.DataBlockCount += encodeBool(computeChecksum(content) != zeroBlockChecksum)
		}
	}
	return info
}

func (m *modelObject) listWrittenRanges() []object.Range {
	var merged []span
	for _, bytes := range slices.SortedFunc(slices.Values(m.written), func(a, b span) int { return cmp.Compare(a.start, b.start) }) {
		if last := len(merged) - 1; last >= 0 && bytes.start <= merged[last].end {
			merged[last].end = max(merged[last].end, bytes.end)
		} else if !bytes.isEmpty() {
			merged = append(merged, bytes)
		}
	}
	return clipRanges(merged, 0)
}

type modelState = map[object.ID]modelObject

// modelTest applies random operations to a store and to the model.
type modelTest struct {
	*testing.T
	random *rand.Rand
	// rebuildRandom selects the restarts that lose the index or its backup.
	rebuildRandom *rand.Rand
	fileSystem    *vfs.MemFS
	store         *Store
	ids           []object.ID
	// isHybrid applies from the next restart on.
	isHybrid bool
	// history holds the states since the last sync. A crash must keep one of them.
	history        []modelState
	syncedSequence uint64
}

func (m *modelTest) getState() modelState { return m.history[len(m.history)-1] }

func (m *modelTest) putObject(id object.ID, changed modelObject) {
	state := maps.Clone(m.getState())
	state[id] = changed
	m.history = append(m.history, state)
}

func (m *modelTest) syncStore() {
	require.NoError(m, m.store.Sync())
	m.history, m.syncedSequence = []modelState{m.getState()}, m.store.GetSequence()
}

func (m *modelTest) drawOffset() uint64 {
	offset := m.random.Uint64N([]uint64{3 * blockSize, 40 * blockSize, 3 * pageBytes, 60 * pageBytes}[m.random.IntN(4)])
	if m.random.IntN(3) == 0 {
		offset -= offset % []uint64{blockSize, pageBytes}[m.random.IntN(2)]
	}
	return offset
}

func (m *modelTest) writeRandom(id object.ID, model modelObject) {
	access := fencing.Access{Mode: fencing.Write, Epoch: max(1, model.state.MinimumEpoch) + object.Epoch(m.random.IntN(8)/7)}
	switch m.random.IntN(12) {
	case 0:
		access.Epoch--
	case 1:
		access.Mode = fencing.Copy
	case 2:
		access.MinimumLength = m.drawOffset()
	}
	offset := []uint64{m.drawOffset(), model.state.Length}[m.random.IntN(2)]
	data := generateData(m.random.Uint64(), m.random.IntN([]int{2, 300, 9000, 9000, 70000, 70000, 70000, 1500000}[m.random.IntN(8)]))
	if m.random.IntN(10) == 0 {
		clear(data)
	}
	isPartial := m.random.IntN(3) == 0
	start := m.store.ReadClock().UnixNano()
	err := m.store.Write(id, access, offset, data, isPartial)
	if expected := model.state.CheckAccess(access, 0); expected != nil {
		require.ErrorContains(m, err, expected.Error())
		return
	}
	require.NoError(m, err)
	bytes := span{offset, offset + uint64(len(data))}
	model.state = model.state.ApplyWrite(access.Epoch, bytes.end*min(1, uint64(len(data))))
	model.putBytes(offset, data)
	if isPartial {
		model.written = append(model.written, bytes)
	}
	if access.Mode == fencing.Write {
		model.writeEpoch, model.writeCount = access.Epoch, model.writeCount*encodeBool(model.writeEpoch == access.Epoch)+1
		info, err := m.store.GetInfo(id)
		require.NoError(m, err)
		model.prefix = getPrefixAfterWrite(model.prefix, access.Epoch, isPartial)
		model.writeTime = info.Status.WriteTime
		require.GreaterOrEqual(m, model.writeTime, start)
		require.LessOrEqual(m, model.writeTime, m.store.ReadClock().UnixNano())
	}
	m.putObject(id, model)
	// A write of several records is atomic only block by block.
	if blocks := bytes.scaleDown(blockSize); blocks.end-blocks.start > maxRecordBlocks || access.Mode == fencing.Copy && m.hasFamily(id) {
		m.syncStore()
	}
}

func (m *modelTest) hasFamily(id object.ID) bool {
	info, err := m.store.GetInfo(id)
	require.NoError(m, err)
	return info.Origin != 0
}

func (m *modelTest) fenceRandom(id object.ID, model modelObject) {
	fence := Fence{Object: id, Epoch: model.state.MinimumEpoch + object.Epoch(m.random.IntN(2)), TruncateLength: noTruncate, IsDelete: m.random.IntN(6) == 0}
	if m.random.IntN(2) == 0 {
		fence.TruncateLength = m.drawOffset()
	}
	fence.IsComplete = fence.Epoch%2 == 0
	if fence.Epoch > model.state.MinimumEpoch && model.state.Presence == fencing.Present {
		if fence.IsComplete {
			model.prefix = object.NewWholePrefix(fence.Epoch)
		}
		if fence.TruncateLength != noTruncate {
			model.truncateEpoch = fence.Epoch
		}
	}
	infos, err := m.store.Fence([]Fence{fence})
	require.NoError(m, err)
	if fence.IsDelete {
		model.setState(model.state.ApplyDelete(fence.Epoch))
		m.ids[slices.Index(m.ids, id)].Serial++
	} else {
		model.setState(model.state.ApplyFence(fence.Epoch, fence.TruncateLength))
	}
	infos[0].Origin = 0
	require.Equal(m, []Info{model.getInfo()}, infos)
	m.putObject(id, model)
	m.history = m.history[len(m.history)-1:]
}

func (m *modelTest) changeAsCopy(id object.ID, model modelObject) {
	if m.random.IntN(2) == 0 {
		length := m.drawOffset()
		require.NoError(m, m.store.SetLength(id, model.state.MinimumEpoch, length))
		model.setState(fencing.State{MinimumEpoch: model.state.MinimumEpoch, Presence: fencing.Present, Length: length})
	} else {
		start := m.drawOffset() / blockSize
		blocks := span{start, start + m.drawOffset()/blockSize}
		require.NoError(m, m.store.PunchHole(id, model.state.MinimumEpoch, blocks.scaleUp(blockSize).toRange()))
		maps.DeleteFunc(model.contentByBlock, func(block uint64, _ []byte) bool { return block >= blocks.start && block < blocks.end })
	}
	m.putObject(id, model)
	m.syncStore()
}

func (m *modelTest) queryRandom(id object.ID, model modelObject) {
	offset, buffer := m.drawOffset(), make([]byte, m.drawOffset()%(2*pageBytes))
	count, length, err := m.store.Read(id, readAccess, offset, buffer)
	require.NoError(m, err)
	require.Equal(m, model.state.Length, length)
	require.Equal(m, min(uint64(len(buffer)), subtractSaturating(length, offset)), uint64(count))
	if count > 0 {
		require.True(m, slices.Equal(model.getBytes(span{offset, offset + uint64(count)}), buffer[:count]), "object %v, offset %d", id, offset)
	}
	start, step := m.drawOffset()/blockSize, 1+m.drawOffset()/blockSize
	digests, err := m.store.GetDigests(id, model.state.MinimumEpoch, start*blockSize, step*blockSize, 5)
	require.NoError(m, err)
	for i := range uint64(5) {
		require.Equal(m, model.getDigest(span{start + i*step, start + (i+1)*step}), digests[i])
	}
}

// matchesState compares everything but the data blocks, for which the digests stand.
func (m *modelTest) matchesState(state modelState, ids []object.ID) bool {
	return !slices.ContainsFunc(ids, func(id object.ID) bool {
		model := state[id]
		info, err := m.store.GetInfo(id)
		require.NoError(m, err)
		if info.Origin = 0; info != model.getInfo() || info.Presence == fencing.Deleted {
			return info != model.getInfo()
		}
		ranges, err := m.store.ListWrittenRanges(id, info.MinimumEpoch, 0, 1000)
		require.NoError(m, err)
		return !slices.Equal(ranges, model.listWrittenRanges())
	})
}

func (m *modelTest) restartStore(isCrash bool) {
	if isCrash {
		m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 99, 100}[m.random.IntN(4)], RNG: rand.New(rand.NewPCG(m.random.Uint64(), 0))})
	} else {
		m.history = m.history[len(m.history)-1:]
	}
	require.NoError(m, m.store.Close())
	if choice := m.rebuildRandom.IntN(4); choice < 2 {
		removed := m.store.getPath([]string{indexName, backupName}[choice])
		require.NoError(m, m.fileSystem.RemoveAll(removed))
		require.NoError(m, durabledir.Sync(m.fileSystem, path.Dir(removed)))
	}
	config := makeConfig(m.fileSystem)
	if m.isHybrid {
		config = makeHybridConfig(m, m.fileSystem)
	}
	m.store = openStore(m, config)
	require.GreaterOrEqual(m, m.store.GetBootSequence(), m.syncedSequence)
	ids := slices.Collect(maps.Keys(m.getState()))
	index := slices.IndexFunc(m.history, func(state modelState) bool { return m.matchesState(state, ids) })
	require.GreaterOrEqual(m, index, 0, "the recovered state is none of the %d states since the last sync", len(m.history))
	m.history = m.history[index : index+1]

	var present []object.ID
	for id, model := range m.getState() {
		for block := range model.contentByBlock {
			requireContent(m, m.store, id, block*blockSize, model.getBytes(span{block * blockSize, min((block+1)*blockSize, model.state.Length)}))
		}
		if model.state.Presence == fencing.Present {
			present = append(present, id)
		}
	}
	listed, err := m.store.ListObjects(object.ID{}, 100)
	require.NoError(m, err)
	require.ElementsMatch(m, present, listed)
	require.EqualValues(m, len(present), m.store.GetStatistics().ObjectCount)
	requireConsistentSpaceMap(m, m.store)
}

func newModelTest(t *testing.T, seed uint64) *modelTest {
	m := &modelTest{T: t, random: rand.New(rand.NewPCG(seed, 0)), rebuildRandom: rand.New(rand.NewPCG(seed, 1)), fileSystem: vfs.NewCrashableMem(),
		ids: []object.ID{objectA, objectB, {File: 12, Serial: 1}}, history: []modelState{{}}}
	m.store = openStore(t, makeConfig(m.fileSystem))
	return m
}

func (m *modelTest) runRandomOperation() {
	id := m.ids[m.random.IntN(len(m.ids))]
	model := m.getState()[id].clone()
	switch choice := m.random.IntN(100); {
	case choice < 62:
		m.writeRandom(id, model)
	case choice < 67:
		m.fenceRandom(id, model)
	case choice < 71:
		m.changeAsCopy(id, model)
	case choice < 86:
		m.queryRandom(id, model)
	case choice < 91:
		m.syncStore()
	case choice < 93:
		require.NoError(m, m.store.writeCheckpoint())
	case choice < 95:
		reclaimAll(m, m.store)
	default:
		m.restartStore(choice > 95)
	}
}

func TestStoreMatchesModelAcrossCrashes(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModelTest(t, seed)
			for range 250 {
				m.runRandomOperation()
			}
			m.restartStore(false)
		})
	}
}
