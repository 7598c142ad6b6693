package writeback

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The grants that can follow the one of newGrantedState.
var (
	consecutiveGrant   = object.GrantEpochs{Grant: 20, OtherWriter: 5, Truncate: 6}
	grantAfterNewLease = object.GrantEpochs{Grant: 20, OtherWriter: 10, Truncate: 6}
	grantAfterWriter   = object.GrantEpochs{Grant: 20, OtherWriter: 11, Truncate: 6}
	grantAfterTruncate = object.GrantEpochs{Grant: 20, OtherWriter: 5, Truncate: 11}
)

func newGrantedState(recordSize int) *State {
	s := &State{RecordSize: recordSize}
	s.BeginGrant(object.GrantEpochs{Grant: 10, OtherWriter: 5, Truncate: 6}, 0)
	return s
}

func writeAll(s *State, offset uint64, data []byte) {
	for count := 0; count < len(data); {
		count += s.Write(offset+uint64(count), data[count:], 1)
	}
}

func announceAndStart(s *State) (Write, bool) {
	if announcement, isDue := s.GetAnnouncement(); isDue {
		s.ApplyAnnouncement(announcement)
	}
	return s.StartWrite()
}

func requireStart(t *testing.T, s *State) Write {
	s.Flush()
	started, found := announceAndStart(s)
	require.True(t, found)
	return started
}

func requireNoStart(t *testing.T, s *State) {
	_, found := s.StartWrite()
	require.False(t, found)
}

func TestAdjacentWritesMergeUntilFlushed(t *testing.T) {
	s := newGrantedState(0)
	writeAll(s, 10, []byte("abc"))
	writeAll(s, 12, []byte("XYZ"))
	requireNoStart(t, s)

	require.Equal(t, []byte("abXYZ"), requireStart(t, s).Data)
	writeAll(s, 15, []byte("!"))
	require.Equal(t, 2, s.GetRecordCount())
}

func TestOverlappingRecordWaitsUntilTheEarlierOneCannotBeRepeated(t *testing.T) {
	s := newGrantedState(0)
	writeAll(s, 2*blockSize, []byte("unrelated"))
	unrelated := requireStart(t, s)
	// Whole blocks are not barriers, so only the overlap orders them.
	writeAll(s, 0, make([]byte, blockSize))
	overlapped := requireStart(t, s)
	writeAll(s, 2, make([]byte, blockSize))
	s.Flush()
	requireNoStart(t, s)
	s.FinishWrite(overlapped.Sequence, Written)
	requireNoStart(t, s)
	s.FinishWrite(unrelated.Sequence, Written)
	requireStart(t, s)
}

func TestNextGrantDecidesTheOutcomeOfUnsavedWrites(t *testing.T) {
	// The file has 100 bytes, and a record holds 4, so each workload makes two records.
	twoAppends := func(s *State) {
		s.Append(100, []byte("abc"), 1)
		s.Append(100, []byte("def"), 1)
	}
	longAppend := func(s *State) { s.Append(100, []byte("abcdef"), 1) }
	overwriteThenAppend := func(s *State) {
		writeAll(s, 0, []byte("abc"))
		s.Append(100, []byte("def"), 1)
	}
	for name, test := range map[string]struct {
		write           func(*State)
		results         []Result
		epochs          object.GrantEpochs
		fileSize        uint64
		expectedOutcome Outcome
		expectedOffsets []uint64
		expectedEnd     uint64
	}{
		"consecutive grant repeats in place":     {overwriteThenAppend, []Result{Unknown}, consecutiveGrant, 103, Kept, []uint64{0, 100}, 103},
		"new lease is consecutive":               {overwriteThenAppend, nil, grantAfterNewLease, 100, Kept, []uint64{0, 100}, 103},
		"written prefix is not repeated":         {twoAppends, []Result{Written, Unknown}, consecutiveGrant, 103, Kept, []uint64{103}, 106},
		"removed prefix is repeated":             {twoAppends, []Result{Written, Unknown}, consecutiveGrant, 100, Kept, []uint64{100, 103}, 106},
		"incomplete append is repeated whole":    {longAppend, []Result{Written, Unknown}, consecutiveGrant, 100, Kept, []uint64{100, 104}, 106},
		"overwrite does not pass another writer": {overwriteThenAppend, nil, grantAfterWriter, 200, DataLost, nil, 0},
		"append moves after a written overwrite": {overwriteThenAppend, []Result{Written}, grantAfterWriter, 200, Kept, []uint64{200}, 203},
		"refused append moves whole":             {longAppend, []Result{Refused}, grantAfterWriter, 200, Kept, []uint64{200, 204}, 206},
		"append does not pass a truncate":        {twoAppends, nil, grantAfterTruncate, 0, DataLost, nil, 0},
		"torn append moves whole":                {longAppend, []Result{Written, Refused}, grantAfterWriter, 200, Kept, []uint64{200, 204}, 206},
		"append that may have landed fails":      {twoAppends, []Result{Unknown}, grantAfterWriter, 200, AppendInterrupted, nil, 0},
		"append that may be complete fails":      {longAppend, []Result{Written, Unknown}, grantAfterWriter, 200, AppendInterrupted, nil, 0},
		"size proves that no append has landed":  {twoAppends, []Result{Unknown}, grantAfterWriter, 100, Kept, []uint64{100, 103}, 106},
		"lost commit neither writes nor extends": {overwriteThenAppend, []Result{Written, Written}, grantAfterTruncate, 0, Kept, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGrantedState(4)
			test.write(s)
			for _, result := range test.results {
				s.FinishWrite(requireStart(t, s).Sequence, result)
			}
			s.RefuseCommit()
			s.EndGrant()

			require.Equal(t, test.expectedOutcome, s.BeginGrant(test.epochs, test.fileSize))
			require.Equal(t, test.expectedEnd == 0, s.GetWriteTime() == 0)
			if superseded := s.GetCommittable(); superseded.SupersededEpoch != 0 {
				require.Zero(t, superseded.End)
				s.ApplyCommit(superseded.Last)
			}
			var actualOffsets []uint64
			for started, found := announceAndStart(s); found; started, found = announceAndStart(s) {
				actualOffsets = append(actualOffsets, started.Offset)
				s.FinishWrite(started.Sequence, Written)
			}
			require.Equal(t, test.expectedOffsets, actualOffsets)
			require.Equal(t, test.expectedEnd, s.GetCommittable().End)
			s.ApplyCommit(s.GetCommittable().Last)
			require.Zero(t, s.GetMemorySize())
		})
	}
}

func TestLongAppendIsAnnouncedFirstAndCompletedLast(t *testing.T) {
	s := newGrantedState(4)
	s.Append(100, []byte("abcdefghij"), 1)
	s.RequestSave(1)
	requireNoStart(t, s)
	announcement, _ := s.GetAnnouncement()
	require.Equal(t, []uint64{100, 110}, []uint64{announcement.Offset, announcement.End})
	s.ApplyAnnouncement(announcement)
	first, _ := s.StartWrite()
	second, _ := s.StartWrite()
	for _, inner := range []Write{second, first} {
		requireNoStart(t, s)
		s.FinishWrite(inner.Sequence, Written)
	}
	require.Zero(t, s.GetCommittable().Count)
	last, found := s.StartWrite()
	require.True(t, found)
	s.FinishWrite(last.Sequence, Written)
	require.True(t, s.IsCommitDue())
}

func TestRecalledWriterAcceptsNothingUntilItsBacklogIsWritten(t *testing.T) {
	s := newGrantedState(0)
	writeAll(s, 0, []byte("abc"))
	for recallCount := range 3 {
		require.Equal(t, recallCount, s.Drain())
		require.False(t, s.CanAccept() || s.IsDrained())
		s.FinishWrite(requireStart(t, s).Sequence, Unknown)
		require.True(t, s.IsDrained() && s.NeedsNextGrant())
		s.EndGrant()
		s.BeginGrant(object.GrantEpochs{Grant: object.Epoch(20 + recallCount)}, 0)
		require.False(t, s.CanAccept())
	}
	s.FinishWrite(requireStart(t, s).Sequence, Written)
	require.True(t, s.CanAccept())
	require.False(t, s.NeedsNextGrant())
}

func TestSavedWriteAllocatesNothing(t *testing.T) {
	s := newGrantedState(0)
	data := make([]byte, 4096)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		s.Write(0, data, 1)
		s.RequestSave(s.GetLast())
		started, _ := s.StartWrite()
		s.FinishWrite(started.Sequence, Written)
		s.ApplyCommit(s.GetCommittable().Last)
	}))
	require.Zero(t, s.GetRecordCount())
}

// The mirror receives records in any order that the state permits, and failed
// writes reach it or not at random.
func TestMirrorConvergesThroughFailuresAndNewGrants(t *testing.T) {
	const windowOffset, windowSize = MaxRecordSize - 2000, 4000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		expected, mirror := make([]byte, windowSize), make([]byte, windowSize)
		s := newGrantedState(0)
		var inFlight []Write
		hasFailure := false
		for step := 0; step < 500 || s.GetRecordCount() > 0; step++ {
			switch action := random.IntN(4); {
			case action == 0 && step < 500 && s.CanAccept():
				index := random.IntN(windowSize)
				data := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(min(300, windowSize-index)))
				copy(expected[index:], data)
				writeAll(s, windowOffset+uint64(index), data)
			case action == 1:
				s.Flush()
				if started, found := s.StartWrite(); found {
					inFlight = append(inFlight, started)
				}
			case action == 2 && len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				finished := inFlight[index]
				inFlight = slices.Delete(inFlight, index, index+1)
				result := Written
				if random.IntN(10) == 0 {
					result = Unknown
					hasFailure = true
				}
				if result == Written || random.IntN(2) == 0 {
					copy(mirror[finished.Offset-windowOffset:], finished.Data)
				}
				s.FinishWrite(finished.Sequence, result)
			case action == 3:
				s.ApplyCommit(s.GetCommittable().Last)
				if hasFailure && s.IsDrained() {
					s.EndGrant()
					require.Equal(t, Kept, s.BeginGrant(object.GrantEpochs{Grant: object.Epoch(20 + step)}, 0))
					hasFailure = false
				}
			}
			actual := bytes.Clone(mirror)
			s.CopyRange(windowOffset, windowSize).Apply(windowOffset, actual)
			require.Equal(t, expected, actual, "seed %d, step %d", seed, step)
		}
		require.Equal(t, expected, mirror, "seed %d", seed)
		require.Zero(t, s.GetMemorySize(), "seed %d", seed)
	}
}

func TestWriteBeyondAnAppendWaitsForIt(t *testing.T) {
	s := newGrantedState(0)
	s.Append(0, []byte("line"), 1)
	writeAll(s, 100, []byte("trailer"))
	appended := requireStart(t, s)
	requireNoStart(t, s)
	s.FinishWrite(appended.Sequence, Written)
	require.EqualValues(t, 100, requireStart(t, s).Offset)
}
