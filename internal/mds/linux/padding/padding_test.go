package padding

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyZerosOverAnotherClientsAppendArePadding(t *testing.T) {
	const stored = "own1two2"
	for _, testCase := range []struct {
		name            string
		offset, ownSize uint64
		data            string
		isExpected      bool
	}{
		{"append", 0, 4, "own1\x00\x00\x00\x00new", true},
		{"append in a later page", 8192, 8196, "own1\x00\x00\x00\x00new", true},
		{"append after a read of a part", 0, 4, "own1tw\x00\x00new", true},
		{"append and change of own bytes", 0, 4, "OWN1\x00\x00\x00\x00new", true},
		{"append of zeros", 0, 4, "own1\x00\x00\x00\x00\x00", true},
		{"append after a restart", 0, 0, "own1\x00\x00\x00\x00new", true},
		{"current page", 0, 4, "own1two2new", false},
		{"zeros over own bytes", 0, 8, "own1\x00\x00\x00\x00new", false},
		{"zeros that begin in own bytes", 0, 4, "own\x00\x00\x00\x00\x00new", false},
		{"zeros from the start of the page", 4096, 0, "\x00\x00\x00\x00\x00\x00\x00\x00new", false},
		{"other data that ends with zeros", 0, 4, "own1X\x00\x00\x00new", false},
		{"zeros up to the end", 0, 4, "own1\x00\x00\x00\x00", false},
		{"write that is not extended", 1, 5, "own1\x00\x00\x00\x00new", false},
	} {
		write := Write{Offset: testCase.offset, Data: []byte(testCase.data), FileSize: testCase.offset + uint64(len(stored)), OwnSize: testCase.ownSize}
		isFound := write.MayHavePadding()
		if isFound {
			_, isFound = write.FindPadding([]byte(stored))
		}
		require.Equal(t, testCase.isExpected, isFound, testCase.name)
	}
}

func TestStoredZerosAreNotErased(t *testing.T) {
	write := Write{Data: []byte("own\x00\x00new"), FileSize: 5, OwnSize: 3}
	require.True(t, write.MayHavePadding())
	_, isFound := write.FindPadding([]byte("own\x00\x00"))
	require.False(t, isFound)
}
