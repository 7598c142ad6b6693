package records

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestNewerRecordVersionIsRefused(t *testing.T) {
	key, value := MakeKey(PrefixFile, 1), xdr.Func(func(c *xdr.Codec) { xdr.Uint32(c, new(uint32(7))) })
	encoded := xdr.Marshal(withVersion(value))
	require.NoError(t, DecodeValue(key, encoded, value))

	binary.BigEndian.PutUint32(encoded, formatversion.Keyed+1)
	err := DecodeValue(key, encoded, value)
	require.ErrorIs(t, err, metastore.ErrUnsupportedVersion)
	require.ErrorContains(t, err, fmt.Sprintf("record version %d, supported version %d", formatversion.Keyed+1, formatversion.Keyed))
}
