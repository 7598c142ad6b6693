package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
)

func makeMember(id uint64, host string) metastore.Member {
	return metastore.Member{ID: id, Name: host, NFSAddress: host + ":1", AdminAddress: host + ":2", RaftAddress: host + ":3"}
}

func TestAddedMembersGetFreeIDsAndReachableAddresses(t *testing.T) {
	type members = []metastore.Member
	three := members{makeMember(2, "a"), makeMember(1, "b"), makeMember(3, "c")}
	for name, test := range map[string]struct {
		current, added members
		expectedError  string
	}{
		"growth":      {three[:1], members{makeMember(0, "b"), makeMember(0, "c")}, ""},
		"repetition":  {three, members{makeMember(0, "b"), makeMember(0, "c")}, ""},
		"vacant ID":   {members{three[0], {ID: 1}, three[2]}, members{makeMember(0, "b")}, ""},
		"fourth":      {three, members{makeMember(0, "d")}, "would have 4 members"},
		"same host":   {three[:1], members{makeMember(0, "b"), makeMember(0, "b")}, "would have 2 members"},
		"same name":   {three[:1], members{makeMember(1, "b"), makeMember(3, "b")}, "unique name"},
		"used ID":     {three, members{makeMember(3, "d")}, "remove it first"},
		"loopback":    {members{makeMember(2, "127.0.0.1")}, three[1:], "loopback address"},
		"unspecified": {members{makeMember(2, "0.0.0.0")}, three[1:], "that other hosts can reach"},
	} {
		actual, err := insertMembers(test.current, DescribeMembers(test.added))
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, three, actual, name)
		}
	}
}
