package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/release"
)

// Titles of command groups.
const (
	localClusterGroup = "Local cluster"
	setupGroup        = "Setup"
)

func newRootCommand() *cobra.Command {
	global := &globalFlags{}
	root := &cobra.Command{
		Use:   "mirrorfs",
		Short: "A parallel file store on pNFS flexible files, with client-side mirroring",
		Example: `  mirrorfs up demo --detach
  mirrorfs cp --cluster demo -r results mirrorfs:/
  mirrorfs verify --cluster demo /
  mirrorfs down demo`,
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			err := global.applyConfigFile(command)
			trimListItems(global.mdsAddresses)
			trimListItems(global.adminAddresses)
			return err
		},
	}
	global.register(root.PersistentFlags())
	root.SetFlagErrorFunc(addUsageHint)
	addCommandGroup(root, localClusterGroup,
		newUpCommand(global),
		newDownCommand(global),
		newNodeCommand(global),
	)
	addCommandGroup(root, setupGroup,
		newInitCommand(global),
		newKeygenCommand(global),
	)
	addCommandGroup(root, "Nodes",
		newMDSCommand(global),
		newGatewayCommand(global),
		newWitnessCommand(global),
		newDSCommand(global),
		newStopDiskCommand(global),
		newMountCommand(global),
	)
	addCommandGroup(root, "Files",
		newCopyCommand(global),
		newListCommand(global),
		newCatCommand(global),
		newRemoveCommand(global),
		newMkdirCommand(global),
		newMoveCommand(global),
		newStatCommand(global),
	)
	addCommandGroup(root, "Health",
		newStatusCommand(global),
		newTopCommand(global),
		newDashboardCommand(global),
		newWaitCommand(global),
		newOKToStopCommand(global),
		newVerifyCommand(global),
		newExplainCommand(global),
	)
	addCommandGroup(root, "Operation",
		newSetMirrorsCommand(global),
		newMoveMirrorCommand(global),
		newSetServerStateCommand(global),
		newDrainCommand(global),
		newRemoveServerCommand(global),
		newRebalanceCommand(global),
		newEvictCommand(global),
		newAcceptUnsavedCommand(global),
		newExportCommand(global),
		newHostCommand(global),
		newMemberCommand(global),
		newQuotaCommand(global),
		newDiskUsageCommand(global),
		newFindCommand(global),
		newTrashCommand(global),
		newAuditCommand(global),
		newSnapshotCommand(global),
		newReplicateCommand(global),
		newRotateKeyCommand(global),
		newBackupCommand(global),
		newRestoreCommand(global),
		newOrphansCommand(global),
	)
	root.AddCommand(newBenchCommand(global), newVersionCommand(global))
	addUsageHintToArgumentErrors(root)
	extendDurationFlags(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func addUsageHint(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s (see %s --help)", err, command.UseLine(), command.CommandPath())
}

func addUsageHintToArgumentErrors(parent *cobra.Command) {
	for _, child := range parent.Commands() {
		if validate := child.Args; validate != nil {
			child.Args = func(command *cobra.Command, arguments []string) error {
				return addUsageHint(command, validate(command, arguments))
			}
		}
		addUsageHintToArgumentErrors(child)
	}
}

func newVersionCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  mirrorfs version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := release.GetVersion()
			result := map[string]string{"version": version, "go_version": runtime.Version()}
			return global.printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "mirrorfs %s, built with %s\n", version, runtime.Version())
			})
		},
	}
}
