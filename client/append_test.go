package client_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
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

// slowDeviceConnection delays each GETDEVICEINFO.
type slowDeviceConnection struct{ net.Conn }

// getDeviceInfoPattern matches the opcode, a device ID and the layout type, in hexadecimal.
var getDeviceInfoPattern = regexp.MustCompile("0000002f.{32}00000004")

func (c slowDeviceConnection) Write(data []byte) (int, error) {
	if getDeviceInfoPattern.MatchString(hex.EncodeToString(data)) {
		time.Sleep(500 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestInterruptedAppendKeepsNextGrantWhileANewDeviceIsResolved(t *testing.T) {
	t.Parallel()
	const flag = os.O_WRONLY | os.O_CREATE | os.O_APPEND | os.O_SYNC
	cluster, network := clustertest.Start(t, clustertest.Options{}), newFaultyNetwork()
	peer := cluster.NewClient(client.Options{})
	peerFile, peerResult := openFile(t, peer, "log", flag), make(chan error, 1)
	startPeerAppend := sync.OnceFunc(func() {
		go func() {
			_, err := fmt.Fprintln(peerFile, "peer")
			peerResult <- err
		}()
	})
	file := openFile(t, cluster.NewClient(client.Options{
		Trace: client.Trace{ErrorReportAcknowledged: func(client.ErrorReport) { startPeerAppend() }},
		DialContext: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			connection, err := network.dial(ctx, protocol, address)
			if err != nil {
				return nil, err
			}
			return slowDeviceConnection{connection}, nil
		},
	}), "log", flag)
	_, err := fmt.Fprintln(file, "first")
	require.NoError(t, err)

	// The next layout replaces the blocked mirror with a device that the client does not know.
	explanation, err := cluster.Admin().ExplainFile(t.Context(), "/log")
	require.NoError(t, err)
	node, err := cluster.GetNode(explanation.Mirrors[0].ServerName)
	require.NoError(t, err)
	network.setBlocked(true, node.NFSAddress)
	_, err = fmt.Fprintln(file, "interrupted")
	require.NoError(t, err)
	require.NoError(t, <-peerResult)
	requireContents(t, peer, "log", []byte("first\ninterrupted\npeer\n"))
}
