package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostNameSelectsEveryNodeOfTheHost(t *testing.T) {
	status := Status{
		Members: []Member{{ID: 1, Name: "192.0.2.1", NFSAddress: "192.0.2.1:2049"}, {ID: 2, Name: "mds1", NFSAddress: "127.0.0.1:2049"}},
		DataServers: []DataServer{
			{Name: "a:/disk1", FailureDomain: "rack", NFSAddress: "192.0.2.1:2050"},
			{Name: "a:/disk2", FailureDomain: "rack", NFSAddress: "192.0.2.1:2051"},
			{Name: "ab", FailureDomain: "rack", NFSAddress: "192.0.2.2:2050"},
			{Name: "ds0", NFSAddress: "127.0.0.1:2050"},
		},
	}
	for name, expected := range map[string]Nodes{
		"a":         {status.Members[:1], status.DataServers[:2], nil},
		"192.0.2.1": {status.Members[:1], status.DataServers[:2], nil},
		"rack":      {status.Members[:1], status.DataServers[:3], nil},
		"a:/disk2":  {nil, status.DataServers[1:2], nil},
		"192.0.2.2": {nil, status.DataServers[2:3], nil},
		"1":         {status.Members[:1], nil, nil},
		"mds1":      {status.Members[1:], nil, nil},
		"ds0":       {nil, status.DataServers[3:], nil},
	} {
		actual, err := status.SelectNodes(t.Context(), []string{name})
		require.NoError(t, err)
		require.Equal(t, expected, actual, name)
	}
	for _, name := range []string{"", "b", "3"} {
		_, err := status.SelectNodes(t.Context(), []string{"a", name})
		require.ErrorIs(t, err, ErrNotFound)
	}
}
