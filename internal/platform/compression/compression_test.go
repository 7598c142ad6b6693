package compression

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachMessageIsReadableAtOnceAndRefersToEarlierOnes(t *testing.T) {
	var transport bytes.Buffer
	writer := NewWriter(&transport)
	reader := NewReader(bufio.NewReader(&transport))
	for _, length := range []int{1000, 300 << 10} {
		message := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(message) // It never fails.
		var compressedLengths [2]int
		for index := range compressedLengths {
			_, err := writer.Write(message)
			require.NoError(t, err)
			compressedLengths[index] = transport.Len()
			received := make([]byte, length+1)
			count, err := io.ReadAtLeast(reader, received, length)
			require.NoError(t, err)
			require.Equal(t, message, received[:count])
		}
		require.Less(t, compressedLengths[1], compressedLengths[0]/2, "repeated message of %d bytes", length)
	}
}
