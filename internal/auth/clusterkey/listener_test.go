package clusterkey

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionEndsWhenASecretIsRetired(t *testing.T) {
	key, path := saveNewKey(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener = key.GuardListener(listener)
	defer listener.Close()
	// connect returns a function that checks one read and one write on the server's side.
	connect := func() func(expectedErr error) {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { client.Close(); server.Close() })
		return func(expectedErr error) {
			_, err := client.Write([]byte{1})
			require.NoError(t, err)
			_, err = server.Read(make([]byte, 1))
			require.ErrorIs(t, err, expectedErr)
			_, err = server.Write([]byte{1})
			require.ErrorIs(t, err, expectedErr)
		}
	}
	rotate := func(step RotationStep) {
		_, err := Rotate(path, step)
		require.NoError(t, err)
		require.NoError(t, key.Reload(path))
	}
	requireResult := connect()
	rotate(StepAdd)
	rotate(StepActivate)
	requireResult(nil)
	rotate(StepRetire)
	requireResult(errSecretRetired)

	requireResult = connect()
	require.NoError(t, key.Reload(path))
	requireResult(nil)
}
