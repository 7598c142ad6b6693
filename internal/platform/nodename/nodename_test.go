package nodename

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyIsEqualOnlyForSpellingsOfOneName(t *testing.T) {
	groups := [][]string{
		{"rack1", "rack1 ", "\track1\r", "Rack 1", "RACK-01", "rack_1", "rack\u00a01", "\ufeffrack\u200b1", "ｒａｃｋ１", "“rack1”", "rack1."},
		{"rack10", "rack-010"}, {"rack0", "rack00"}, {"rack"}, {"rack1-11"}, {"rack11-1"}, {"rack111"},
		{"rack-a", "Rack A", "racka"}, {"b\u00fcro", "bu\u0308ro"}, {"buro"}, {"机架1"}, {"机房1"},
	}
	groupByKey := map[string]int{}
	for index, group := range groups {
		require.NotContains(t, groupByKey, GetKey(group[0]), group[0])
		groupByKey[GetKey(group[0])] = index
		for _, name := range group[1:] {
			require.Equal(t, GetKey(group[0]), GetKey(name), "%q", name)
		}
	}
}

func TestCleanKeepsVisibleSpelling(t *testing.T) {
	require.Equal(t, "Rack 01", Clean("\ufeff Rack \u200b01\u00a0\r"))
}

func TestNameOfOnlyPunctuationDiffersFromTheEmptyName(t *testing.T) {
	require.NotEqual(t, GetKey(""), GetKey("-"))
}
