package client_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/localcluster/clustertest"
)

func TestContendedAppendsAppearOnceWhileDataServersRestart(t *testing.T) {
	t.Parallel()
	const appenderCount, restartCount = 4, 20
	cluster := clustertest.Start(t, clustertest.Options{})
	stop := make(chan struct{})
	saved := make([][]string, appenderCount)
	var appenders errgroup.Group
	for index := range appenderCount {
		file := openFile(t, cluster.NewClient(client.Options{}), "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
		appenders.Go(func() error {
			for {
				line := fmt.Sprintf("%d-%d", index, len(saved[index]))
				if _, err := fmt.Fprintln(file, line); err != nil {
					return err
				}
				saved[index] = append(saved[index], line)
				select {
				case <-stop:
					return file.Close()
				default:
				}
			}
		})
	}
	for restarted := 0; restarted < restartCount; {
		explanation, err := cluster.Admin().ExplainFile(t.Context(), "/log")
		require.NoError(t, err)
		if explanation.State == "intent" {
			cluster.RestartNode(explanation.Mirrors[restarted%2].ServerName)
			restarted++
		}
	}
	close(stop)
	require.NoError(t, appenders.Wait())

	contents, err := cluster.NewClient(client.Options{}).ReadFile(t.Context(), "log")
	require.NoError(t, err)
	actual := make([][]string, appenderCount)
	for _, line := range strings.Fields(string(contents)) {
		actual[line[0]-'0'] = append(actual[line[0]-'0'], line)
	}
	for index := range appenderCount {
		require.Equal(t, len(saved[index]), len(actual[index]), "lines of appender %d", index)
		require.Equal(t, saved[index], actual[index])
	}
}
