package writelog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func appendAll(log *Log, offset uint64, data []byte) {
	for len(data) > 0 {
		count := log.Append(offset, data)
		offset, data = offset+uint64(count), data[count:]
	}
}

func TestAdjacentWritesMergeUntilFlushed(t *testing.T) {
	var log Log
	appendAll(&log, 10, []byte("abc"))
	appendAll(&log, 12, []byte("XYZ"))
	require.Nil(t, log.Start(0))

	record := log.Start(log.GetLast())
	require.Equal(t, []byte("abXYZ"), record.Data)
	appendAll(&log, 15, []byte("!"))
	require.Equal(t, 2, log.GetRecordCount())
}

func TestOverlappingRecordWaitsForTheEarlierOne(t *testing.T) {
	var log Log
	appendAll(&log, 0, []byte("old"))
	first := log.Start(log.GetLast())
	appendAll(&log, 2, []byte("new"))
	require.Nil(t, log.Start(log.GetLast()))

	log.Finish(first, true)
	require.NotNil(t, log.Start(log.GetLast()))
}

// The mirror receives records in any order that the log permits, and failed
// writes reach it or not at random.
func TestMirrorConvergesThroughFailuresAndRewinds(t *testing.T) {
	const windowOffset, windowSize = MaxRecordSize - 2000, 4000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		expected, mirror := make([]byte, windowSize), make([]byte, windowSize)
		var log Log
		var inFlight []*Record
		hasFailure := false
		for step := 0; step < 500 || log.GetRecordCount() > 0; step++ {
			switch action := random.IntN(4); {
			case action == 0 && step < 500:
				index := random.IntN(windowSize)
				data := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(min(300, windowSize-index)))
				copy(expected[index:], data)
				appendAll(&log, windowOffset+uint64(index), data)
			case action == 1 && !hasFailure:
				if record := log.Start(log.GetLast()); record != nil {
					inFlight = append(inFlight, record)
				}
			case action == 2 && len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				record, isWritten := inFlight[index], random.IntN(10) > 0
				inFlight = append(inFlight[:index], inFlight[index+1:]...)
				if isWritten || random.IntN(2) == 0 {
					copy(mirror[record.Offset-windowOffset:], record.Data)
				}
				log.Finish(record, isWritten)
				hasFailure = hasFailure || !isWritten
			case action == 3:
				log.RemoveThrough(log.GetWrittenPrefix().Last)
				if hasFailure && len(inFlight) == 0 {
					log.Rewind()
					hasFailure = false
				}
			}
			actual := bytes.Clone(mirror)
			log.CopyRange(windowOffset, windowSize).Apply(windowOffset, actual)
			require.Equal(t, expected, actual, "seed %d, step %d", seed, step)
		}
		require.Equal(t, expected, mirror, "seed %d", seed)
		require.Zero(t, log.GetMemorySize(), "seed %d", seed)
	}
}
