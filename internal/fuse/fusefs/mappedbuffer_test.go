package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSliceBuffersReturnsAddressesOfOneRequest(t *testing.T) {
	buffers := []byteRange{{1000, 1010}, {500, 500}, {200, 300}, {700, 710}}
	require.Equal(t, []byteRange{{1000, 1004}}, sliceBuffers(buffers, byteRange{0, 4}))
	require.Equal(t, []byteRange{{200, 300}}, sliceBuffers(buffers, byteRange{10, 110}))
	require.Equal(t, []byteRange{{1009, 1010}, {200, 300}, {700, 701}}, sliceBuffers(buffers, byteRange{9, 111}))
}
