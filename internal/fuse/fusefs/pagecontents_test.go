package fusefs

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func fillFirstPage(pages *pageContents, count int) {
	requested := byteRange{0, pageSize}
	pages.endFill(requested, count, pages.beginFill(requested, 0), nil)
}

// newPageData returns a page with storedCount bytes that are not zero.
func newPageData(storedCount int) []byte {
	return append(bytes.Repeat([]byte{1}, storedCount), make([]byte, int(pageSize)-storedCount)...)
}

func TestWriteBackOmitsPaddingUntilPageIsFilledAtLargerSize(t *testing.T) {
	pages := &pageContents{sizes: newSizeBounds(100)}
	fillFirstPage(pages, 100)
	pages.recordObservation(300)
	pages.raiseMinSize(pages.getSizes(), 300)
	require.Equal(t, []byteRange{{0, 100}}, pages.selectStoredRanges(0, newPageData(100)[:300]))

	fillFirstPage(pages, 300)
	require.Equal(t, []byteRange{{0, 300}}, pages.selectStoredRanges(0, newPageData(100)[:300]))
}

func TestWriteBackKeepsZerosThatReplaceStoreToPadding(t *testing.T) {
	pages := &pageContents{sizes: newSizeBounds(100)}
	fillFirstPage(pages, 100)
	require.Equal(t, []byteRange{{0, 200}}, pages.selectStoredRanges(0, newPageData(200)))
	require.Equal(t, []byteRange{{0, 200}}, pages.selectStoredRanges(0, newPageData(100)))
}

func TestWriteBackOmitsWrittenBytesUntilPageIsFilled(t *testing.T) {
	pages := &pageContents{sizes: newSizeBounds(pageSize)}
	fillFirstPage(pages, int(pageSize))
	pages.markOutdated(byteRange{10, 20})
	require.Equal(t, []byteRange{{0, 10}, {20, pageSize}}, pages.selectStoredRanges(0, newPageData(100)))

	fillFirstPage(pages, int(pageSize))
	require.Equal(t, []byteRange{{0, pageSize}}, pages.selectStoredRanges(0, newPageData(100)))
}

func TestShortFillLowersBoundsAndCancelsRaiseInProgress(t *testing.T) {
	pages := &pageContents{sizes: newSizeBounds(3000)}
	pages.recordObservation(4000)
	observation := pages.getSizes()
	fillFirstPage(pages, 1000)
	pages.raiseMinSize(observation, 4000)
	pages.raiseValidSize(observation)
	sizes := pages.getSizes()
	require.Equal(t, []uint64{1000, 1000, 1000}, []uint64{sizes.min, sizes.valid, sizes.minAppendOffset})
}
