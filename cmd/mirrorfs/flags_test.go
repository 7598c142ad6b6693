package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeIsNeverMisread(t *testing.T) {
	var size byteSize
	for text, expected := range map[string]byteSize{"0": 0, "0.0KiB": 0, "1.5KiB": 1536, "1,000,000": 1_000_000, "2,000 kB": 2_000_000} {
		require.NoError(t, size.Set(text), text)
		require.Equal(t, expected, size, text)
	}
	for _, text := range []string{"0.4", "1,5TiB", "1,50", "1,5000", "0,500TiB", "1234,567GiB"} {
		require.Error(t, size.Set(text), text)
	}
	var count decimalCount
	require.NoError(t, count.Set("0100"))
	require.EqualValues(t, 100, count)
}
