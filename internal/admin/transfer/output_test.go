package transfer

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedCopyLeavesNoPartialFile(t *testing.T) {
	for _, name := range []string{"new", "existing"} {
		createFiles(t, "source/"+name, "target/existing")
		ctx, interrupt := context.WithCancel(t.Context())
		options := Options{ReportProgress: func(int) { interrupt() }}
		_, err := Copy(ctx, []Location{{Local{}, "source/" + name}}, Location{Local{}, "target"}, options)
		require.ErrorIs(t, err, context.Canceled)
		entries, err := os.ReadDir("target")
		require.NoError(t, err)
		require.Len(t, entries, 1)
		requireContent(t, "target/existing", "target/existing")
	}
}
