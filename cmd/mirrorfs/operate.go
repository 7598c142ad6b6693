package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func newSetMirrorsCommand(global *globalFlags) *cobra.Command {
	var isRecursive bool
	command := &cobra.Command{
		Use:     "set-mirrors PATH COUNT",
		Short:   "Set the mirror count of a file, or of a directory's future children",
		Example: "  mirrorfs set-mirrors --cluster demo /references 3",
		Args:    requirePathArguments(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			path := toRemotePath(arguments[0])
			count, err := strconv.ParseUint(arguments[1], 10, 32)
			if err != nil {
				return fmt.Errorf("mirror count %q, expected 2 or 3", arguments[1])
			}
			if isRecursive {
				fileCount, err := operator.SetTreeMirrorCount(command.Context(), path, uint32(count))
				if err != nil {
					return err
				}
				return global.printLine(command, addJSONPath(path, map[string]any{"mirror_count": count, "file_count": fileCount}),
					"The mirror count of %s and of %s below it is %d.", path, formatCount(fileCount, "file"), count)
			}
			if err := operator.SetMirrorCount(command.Context(), path, uint32(count)); err != nil {
				return err
			}
			return global.printLine(command, addJSONPath(path, map[string]any{"mirror_count": count}), "The mirror count of %s is %d.", path, count)
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "also change every existing file and directory below PATH")
	return command
}

func newMoveMirrorCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "move-mirror PATH SERVER",
		Short:   "Move a file's mirror off a data server",
		Long:    "Move a file's mirror off a data server. The copy runs in the background; mirrorfs wait waits for it.",
		Example: "  mirrorfs move-mirror --cluster demo /results/sample.bam ds2",
		Args:    requirePathArguments(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			path, serverName := toRemotePath(arguments[0]), arguments[1]
			if err := operator.MoveMirror(command.Context(), path, serverName); err != nil {
				return err
			}
			return global.printLine(command, addJSONPath(path, map[string]any{"server_name": serverName}), "Moving the mirror of %s off %s.", path, serverName)
		}),
	}
}

func newSetServerStateCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "set-server-state SERVER active|maintenance|draining|dead",
		Short: "Activate a data server, put it in maintenance, drain it, or declare it dead",
		Long: `Set the state of a data server, or of every disk of a host.

  active       it receives new mirrors
  maintenance  it keeps its mirrors however long it is offline, and avoids new ones
  draining     it receives no new mirrors, and its mirrors are moved off
  dead         it counts as lost, so its files are mirrored again now instead of after the timeout

Maintenance does not replace draining or dead. For a host, active does so only if all its disks are draining or dead.`,
		Example: "  mirrorfs set-server-state --cluster demo ds2 draining",
		Args:    cobra.ExactArgs(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			serverName, state := arguments[0], admin.ServerState(arguments[1])
			if err := setServerStates(command.Context(), operator, serverName, state); err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"server_name": serverName, "state": state}, "%s is %s.", serverName, state)
		}),
	}
}

// setServerStates keeps a maintenance, and its end, from canceling the drain or the loss of a disk.
func setServerStates(ctx context.Context, operator *admin.Client, name string, state admin.ServerState) error {
	status, err := operator.GetDiagnosticStatus(ctx)
	if err != nil {
		return err
	}
	servers, err := status.SelectDataServers(name)
	if err != nil && slices.ContainsFunc(status.Witnesses, func(witness admin.Witness) bool { return witness.Name == name }) {
		if state != admin.ServerDead {
			return fmt.Errorf("%s is a witness without data, so its only state is dead, which removes it", name)
		}
		return operator.SetServerState(ctx, name, state)
	} else if err != nil {
		return err
	}
	isRetired := func(server admin.DataServer) bool {
		return server.State == admin.ServerDraining || server.State == admin.ServerDead && !server.IsTimedOut
	}
	hasDiskInUse := slices.ContainsFunc(servers, func(server admin.DataServer) bool { return !isRetired(server) })
	if state == admin.ServerMaintenance || state == admin.ServerActive && hasDiskInUse {
		if servers = slices.DeleteFunc(servers, isRetired); len(servers) == 0 {
			return fmt.Errorf("%s is draining or dead, and needs no maintenance; setting it active would give it new mirrors", name)
		}
	}
	for _, server := range servers {
		if err := operator.SetServerState(ctx, server.Name, state); err != nil {
			return err
		}
	}
	return nil
}

func newEvictCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "evict CLIENT",
		Short: "Release a dead client's opens, locks and write intents",
		Long: `Release a dead client's opens, locks and write intents, without waiting for its lease or its
grace period to end. If the client is alive, it is fenced and can lose its unsaved writes.
mirrorfs status and mirrorfs explain show client names.`,
		Example: "  mirrorfs evict --cluster demo mount0",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			if err := operator.EvictClient(command.Context(), arguments[0]); err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"client_name": arguments[0]}, "Evicted %s.", arguments[0])
		}),
	}
}

func newAcceptUnsavedCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "accept-unsaved PATH",
		Short: "Repair a file from a mirror that has unsaved writes of a revoked client",
		Long: `Repair a file from a mirror that a client wrote to while it lost its right to write, because the file's
other mirrors are lost. mirrorfs status lists such files. The client's unsaved writes become part of the file,
and can replace older data. They replace nothing that was written after the revocation.

If status says instead that a data server may have an old disk, the file is repaired from that server.`,
		Example: "  mirrorfs accept-unsaved --cluster demo /results/sample.bam",
		Args:    requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			path := toRemotePath(arguments[0])
			if err := operator.AcceptUnsavedWrites(command.Context(), path); err != nil {
				return err
			}
			return global.printLine(command, newJSONPath(path), "Accepted the unsaved writes to %s.", path)
		}),
	}
}
