package kernel

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// TestCaptureWithTLSShowsNoNameAndNoData records the NFS, operator, Raft and control ports. The run without TLS is the control.
func TestCaptureWithTLSShowsNoNameAndNoData(t *testing.T) {
	requireKernelTests(t)
	const name, directText, relayedText, endText = "patient-name", "direct-genome", "relayed-genome", "end-of-capture"
	for _, requiresTLS := range []bool{true, false} {
		t.Run(fmt.Sprint("tls=", requiresTLS), func(t *testing.T) {
			t.Parallel()
			ctx, cluster := t.Context(), harness.StartRelayed(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3, RequiresTLS: requiresTLS})
			var addresses []string
			for _, node := range cluster.Nodes() {
				addresses = append(addresses, node.NFSAddress, node.AdminAddress, node.RaftAddress, node.ControlAddress)
			}
			packets := captureAddresses(t, slices.DeleteFunc(addresses, func(address string) bool { return address == "" }))

			// Two of the members forward their client.
			for _, address := range cluster.MDSAddresses() {
				files, err := client.Dial(ctx, []string{address}, client.Options{CertificateFile: cluster.CertificatePath()})
				require.NoError(t, err)
				require.NoError(t, files.WriteFile(ctx, "/"+name, bytes.Repeat([]byte(directText), 10000), 0o644))
				_, err = files.ReadFile(ctx, "/"+name)
				require.NoError(t, err)
				require.NoError(t, files.Close())
			}
			relayed := cluster.NewScriptedLinuxClient("node1").OpenFile(name)
			relayed.WriteThroughMDS([]byte(relayedText))
			require.Contains(t, string(relayed.ReadThroughMDS(kibibyte)), relayedText)
			relayed.Close()
			cluster.WaitUntilVerified()
			lostServer := cluster.ExplainFile("/" + name).Mirrors[0].ServerName
			cluster.DestroyNode(lostServer)
			waitUntil(t, "the server is declared dead", func() bool { return cluster.Admin().SetServerState(ctx, lostServer, admin.ServerDead) == nil })
			waitUntil(t, "the file is repaired", func() bool { return cluster.WaitUntilVerified().RepairBytesCopied > 0 })
			output, err := cluster.RunCommand("verify", "/")
			require.NoError(t, err, output)

			last, err := net.Dial("tcp", cluster.MDSAddresses()[0])
			require.NoError(t, err)
			defer last.Close()
			_, err = last.Write([]byte(endText))
			require.NoError(t, err)
			var recorded []byte
			waitUntil(t, "the capture holds the last packet", func() bool {
				recorded, err = os.ReadFile(packets.path)
				return err == nil && bytes.Contains(recorded, []byte(endText))
			})
			packets.stop()
			for _, text := range []string{name, directText, relayedText} {
				require.Equal(t, !requiresTLS, bytes.Contains(recorded, []byte(text)), "%q in a capture of %d bytes", text, len(recorded))
			}
		})
	}
}
