package namepattern

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestStarEndsBetweenCharacters(t *testing.T) {
	for text, expected := range map[string]bool{"*[^é]": false, "*[é]": true, "c*?": true, "caf??": false, "*\xa9": false} {
		pattern, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, pattern.Matches("café"), text)
	}
}

func TestASCIINamesMatchAsInPackagePath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringMatching(`(a|b|\*|\?|\\\*|\[\^?(a|\*|\\\]|a-b)\]){0,5}`).Draw(t, "pattern")
		name := rapid.StringMatching(`[ab*\]]{0,5}`).Draw(t, "name")
		expected, expectedErr := path.Match(text, name)
		pattern, err := Parse(text)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, pattern.Matches(name))
	})
}
