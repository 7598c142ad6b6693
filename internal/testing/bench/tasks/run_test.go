package tasks

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunLeavesTheOutputOfEveryCountedTask(t *testing.T) {
	directory := t.TempDir()
	report, err := Run(t.Context(), Config{Mounts: []string{directory, directory}, WorkerCount: 2, Rate: 10, Duration: time.Second, Seed: 1})
	require.NoError(t, err)
	require.NoError(t, report.CheckFindings())
	outputs, err := filepath.Glob(filepath.Join(directory, RootDirectory, "seed-1/pipeline/work/*/*/output"))
	require.NoError(t, err)
	require.NotEmpty(t, outputs)
	require.LessOrEqual(t, len(outputs), 10)
	require.EqualValues(t, len(outputs), report.Task.Count)
	require.EqualValues(t, 3*len(outputs), report.Create.Count)
}

func TestTaskReportsDamagedLibrary(t *testing.T) {
	shared := newSharedFiles(1)
	library := shared.libraries[3]
	for name, test := range map[string]struct {
		content                                    []byte
		expectedWrongByteCount, expectedErrorCount uint64
	}{
		"changed":   {slices.Concat([]byte{^library.content[0]}, library.content[1:]), 1, 0},
		"truncated": {library.content[:librarySize-5], 5, 0},
		"extended":  {slices.Concat(library.content, []byte{0, 0}), 2, 0},
		"removed":   {nil, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := &run{Config: Config{Mounts: []string{t.TempDir()}}, id: "test", shared: shared}
			require.NoError(t, shared.install(t.Context(), r.Mounts, r.id))
			path := filepath.Join(r.Mounts[0], shared.directory, library.path)
			require.NoError(t, os.Remove(path))
			if test.content != nil {
				require.NoError(t, os.WriteFile(path, test.content, fileMode))
			}
			var total measurements
			total.recordTask(time.Now(), r.newTask(0, &total).supervise(t.Context()))
			report := total.buildReport(time.Second)
			require.Equal(t, test.expectedWrongByteCount, report.WrongByteCount)
			require.Equal(t, test.expectedErrorCount, report.ErrorCount)
			require.ErrorContains(t, report.CheckFindings(), path)
		})
	}
}

func TestRunRejectsInvalidConfig(t *testing.T) {
	mounts := []string{t.TempDir()}
	for expectedMessage, config := range map[string]Config{
		"no mount":       {WorkerCount: 1, Duration: time.Second},
		"worker count 0": {Mounts: mounts, Duration: time.Second},
		"rate -1":        {Mounts: mounts, WorkerCount: 1, Rate: -1, Duration: time.Second},
		"duration 0s":    {Mounts: mounts, WorkerCount: 1},
		"no such file":   {Mounts: []string{filepath.Join(mounts[0], "missing")}, WorkerCount: 1, Duration: time.Second},
	} {
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, expectedMessage)
	}
}
