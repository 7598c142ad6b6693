package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// changePaths applies change to every argument. With --json it prints the changed paths under key.
func (g *globalFlags) changePaths(command *cobra.Command, key string, arguments []string, change func(path string) error) error {
	changedPaths := []string{}
	result := map[string]any{}
	var rawPaths [][]byte
	err := applyToPaths(command.Context(), arguments, func(path string) error {
		err := change(path)
		if err == nil {
			changedPaths, rawPaths = append(changedPaths, path), append(rawPaths, []byte(path))
		}
		return err
	})
	if result[key] = changedPaths; slices.ContainsFunc(changedPaths, func(path string) bool { return !utf8.ValidString(path) }) {
		result["path_base64"] = rawPaths
	}
	return errors.Join(err, g.printResult(command, result, func(io.Writer) {}))
}

func newCatCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "cat PATH...",
		Short: "Write files to standard output",
		Long: `Write files to standard output.

With --json, each line is an object with the path, offset and base64 data of one chunk.`,
		Example: "  mirrorfs cat --cluster demo /results/sample.vcf | head",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			return applyToPaths(command.Context(), arguments, func(path string) error {
				output := command.OutOrStdout()
				if global.isJSON {
					output = &jsonChunkWriter{encoder: json.NewEncoder(output), path: path}
				}
				return transfer.StreamFile(command.Context(), files, path, output)
			})
		}),
	}
}

// jsonChunkWriter encodes each write as one line of JSON.
type jsonChunkWriter struct {
	encoder *json.Encoder
	path    string
	offset  int
}

func (w *jsonChunkWriter) Write(data []byte) (int, error) {
	if err := w.encoder.Encode(addJSONPath(w.path, map[string]any{"offset": w.offset, "data": data})); err != nil {
		return 0, err
	}
	w.offset += len(data)
	return len(data), nil
}

func newRemoveCommand(global *globalFlags) *cobra.Command {
	var isRecursive, isForced bool
	command := &cobra.Command{
		Use:     "rm PATH...",
		Short:   "Remove files and directories",
		Example: "  mirrorfs rm --cluster demo -r /scratch/run7",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			return global.changePaths(command, "removed", arguments, func(path string) error {
				err := removePath(command.Context(), files, path, isRecursive)
				if isForced && errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return err
			})
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "remove directories and their contents")
	command.Flags().BoolVarP(&isForced, "force", "f", false, "ignore paths that do not exist")
	return command
}

func removePath(ctx context.Context, files *client.Client, name string, isRecursive bool) error {
	if base := path.Base(name); base == "/" || base == "." || base == ".." {
		return fmt.Errorf("refusing to remove %s: it is the root directory, or its last component is . or .. instead of a name", name)
	}
	// The size of a file that a Linux host was writing is unknown while its mirrors are offline.
	ctx = fsclient.WithProvisionalSize(ctx)
	info, err := files.Lstat(ctx, name)
	switch {
	case err != nil:
		return err
	case !info.IsDir():
		return files.Unlink(ctx, name)
	case !isRecursive:
		return fmt.Errorf("remove %s: %w; pass -r to remove it with its contents", name, syscall.EISDIR)
	}
	return files.RemoveAll(ctx, name)
}

func newMkdirCommand(global *globalFlags) *cobra.Command {
	var createsParents bool
	var modeText string
	command := &cobra.Command{
		Use:     "mkdir PATH...",
		Short:   "Create directories",
		Example: "  mirrorfs mkdir --cluster demo -p /results/run7",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			permissionBits, err := strconv.ParseUint(modeText, 8, 12)
			if err != nil {
				return fmt.Errorf("--mode %q, expected an octal number up to 7777", modeText)
			}
			mode := (&client.Attributes{Mode: syscall.S_IFREG | uint32(permissionBits)}).FileMode()
			ctx := command.Context()
			if !command.Flags().Changed("mode") {
				// A default ACL replaces the default mode.
				ctx, mode = client.WithUmask(ctx, fs.ModePerm&^mode), fs.ModePerm
			}
			createDirectory := files.Mkdir
			if createsParents {
				createDirectory = files.MkdirAll
			}
			return global.changePaths(command, "created", arguments, func(path string) error {
				return createDirectory(ctx, path, mode)
			})
		}),
	}
	command.Flags().BoolVarP(&createsParents, "parents", "p", false, "create missing parents, and accept an existing directory")
	command.Flags().StringVarP(&modeText, "mode", "m", "755", "octal `MODE` of the new directories")
	return command
}

func newMoveCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "mv SOURCE... DESTINATION",
		Short:   "Rename a file or directory, or move it into a directory",
		Example: "  mirrorfs mv --cluster demo /results/sample.bam.tmp /results/sample.bam",
		Args:    cobra.MinimumNArgs(2),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			ctx := command.Context()
			sources, destinationArgument := arguments[:len(arguments)-1], arguments[len(arguments)-1]
			if isEmptyPath(destinationArgument) {
				return errEmptyPath
			}
			sourcePaths := make([]string, len(sources))
			for index, source := range sources {
				sourcePaths[index] = toRemotePath(source)
			}
			mover, err := transfer.NewMover(ctx,
				transfer.Location{FileSystem: transfer.NewRemote(files), Path: toRemotePath(destinationArgument)}, sourcePaths)
			if err != nil {
				return err
			}
			return global.changePaths(command, "moved", sources, func(source string) error { return mover.MovePath(ctx, source) })
		}),
	}
}
