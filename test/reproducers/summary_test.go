package reproducers

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// summaryLineCount is the number of last lines that the summary repeats from the output of a failed run.
const summaryLineCount = 25

// failedRuns ends the output of the test binary, because a CI log may keep only its tail.
var failedRuns failureList

// failureList is safe for concurrent use.
type failureList struct {
	mutex            sync.Mutex
	outputs, reasons string
}

func (l *failureList) addFailure(name string, reason error, output string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lines := strings.Split(strings.TrimSpace(output), "\n")
	l.outputs += fmt.Sprintf("The output of %s ends with:\n", name)
	for _, line := range lines[max(0, len(lines)-summaryLineCount):] {
		l.outputs += fmt.Sprintf("    %.200s\n", line)
	}
	l.reasons += fmt.Sprintf("FAILED %s: %.400v\n", name, reason)
}

// formatSummary returns an empty string if no run has failed.
func (l *failureList) formatSummary() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.outputs + l.reasons
}

func TestSummaryEndsWithNamesAndReasons(t *testing.T) {
	var failures failureList
	require.Empty(t, failures.formatSummary())
	failures.addFailure("ds/scrub", errors.New("a block is damaged"), "first line\n"+strings.Repeat("later line\n", summaryLineCount))
	failures.addFailure("linux/append/direct", errors.New("a record is lost"), "")
	summary := failures.formatSummary()
	require.Regexp(t, `\nFAILED ds/scrub: a block is damaged\nFAILED linux/append/direct: a record is lost\n$`, summary)
	require.Equal(t, summaryLineCount, strings.Count(summary, "later line"))
	require.NotContains(t, summary, "first line")
}
