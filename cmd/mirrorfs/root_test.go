package main

import (
	"io"
	"net"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func executeInProcess(t *testing.T, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestEveryCommandHasSummaryAndExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		require.NotEmpty(t, command.Short, command.CommandPath())
		require.Contains(t, command.Example, command.CommandPath())
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}

func TestInvalidArgumentsNameTheCause(t *testing.T) {
	directory := t.TempDir()
	for expectedMessage, arguments := range map[string][]string{
		"no cluster is selected":          {"ls"},
		"no local cluster in":             {"status", "--cluster", directory},
		"cannot be combined":              {"ls", "--cluster", directory, "--mds-address", "127.0.0.1:1"},
		"expected HOST:PORT":              {"ls", "--mds-address", "127.0.0.1"},
		"every path is local":             {"cp", "a", "b"},
		"unknown command \"reboot\"":      {"node", "reboot"},
		"usage: mirrorfs up DIRECTORY":    {"up"},
		"mirror count 1, expected 2 or 3": {"up", directory, "--mirrors", "1"},
		"data server count 2, expected 3": {"up", directory, "--mirrors", "3", "--data-servers", "2"},
		"expected a size such as":         {"up", directory, "--capacity", "large"},
		"--directory is required":         {"mds"},
		"expected ID=NFS,ADMIN,RAFT":      {"mds", "--member", "1=127.0.0.1:1"},
		"--admin-address is required":     {"ds"},
	} {
		require.ErrorContains(t, executeInProcess(t, arguments...), expectedMessage)
	}
}

func TestServerThatNeverAnswersGivesError(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, keyPath := listener.Addr().String(), filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, executeInProcess(t, "keygen", keyPath))

	err = executeInProcess(t, "ls", "--mds-address", address, "--connect-timeout", "100ms")
	require.ErrorContains(t, err, address+" is unreachable after 100ms")
	err = executeInProcess(t, "status", "--admin-address", address, "--key-file", keyPath, "--connect-timeout", "100ms")
	require.ErrorContains(t, err, "unavailable at "+address)
}

func TestByteSizeTextRoundTrips(t *testing.T) {
	for text, expected := range map[string]byteSize{"0": 0, "4KiB": 4096, "4097": 4097, "1.5GiB": 3 << 29} {
		var size byteSize
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size)
		require.Equal(t, text, size.String())
	}
}

func TestControlCharactersAreEscaped(t *testing.T) {
	require.Equal(t, `résumé "1"\x1b[2J\n\xff\u202e`, escapeControlCharacters("résumé \"1\"\x1b[2J\n\xff\u202e"))
}
