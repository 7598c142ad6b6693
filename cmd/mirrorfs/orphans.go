package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func newOrphansCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "orphans",
		Short: "List, extract or delete the objects that no file refers to",
		Long: `List, extract or delete the objects that no file refers to. After a restore, they hold the data
that was written since the backup. An object is named FILE.SERIAL; all objects of one file share FILE.`,
		Example: "  mirrorfs orphans list --cluster demo",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newListOrphansCommand(global), newExtractOrphansCommand(global), newDeleteOrphansCommand(global))
	return command
}

// visitOrphans visits the orphans of every online server page by page. If names is
// not empty, it selects objects by name. It warns of each server that is offline.
func visitOrphans(ctx context.Context, operator *admin.Client, names []string, visit func(object.StoreID, []admin.Orphan) error) (count, offlineCount int, err error) {
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return 0, 0, err
	}
	for _, server := range status.DataServers {
		if !server.IsOnline {
			printError(fmt.Errorf("data server %q is offline, so its objects are skipped", server.Name))
			offlineCount++
			continue
		}
		for after := (object.ID{}); ; {
			page, err := operator.ListOrphans(ctx, server.Store, after)
			if err != nil {
				return count, offlineCount, err
			}
			selected := slices.DeleteFunc(page.Orphans, func(orphan admin.Orphan) bool {
				return len(names) > 0 && !slices.Contains(names, orphan.Object.String())
			})
			if err := visit(server.Store, selected); err != nil {
				return count, offlineCount, err
			}
			count += len(selected)
			if after = page.Last; after == (object.ID{}) {
				break
			}
		}
	}
	if count < len(names) {
		err = fmt.Errorf("only %d of the %d named objects are orphans on an online server", count, len(names))
	}
	return count, offlineCount, err
}

func newListOrphansCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the orphan objects with their sizes, and their paths where known",
		Example: "  mirrorfs orphans list --cluster demo",
		Args:    cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			orphans := []admin.Orphan{}
			_, _, err := visitOrphans(command.Context(), operator, nil, func(_ object.StoreID, page []admin.Orphan) error {
				for _, orphan := range page {
					orphan.Handle = nil // A handle grants access, so it is not printed.
					orphans = append(orphans, orphan)
				}
				return nil
			})
			if err != nil {
				return err
			}
			return global.printResult(command, orphans, func(output io.Writer) {
				var rows table
				rows.addRow("OBJECT", "SERVER", "SIZE", "PATH")
				for _, orphan := range orphans {
					rows.addRow(orphan.Object, orphan.ServerName, humanize.IBytes(orphan.Length), orphan.Path)
				}
				rows.print(output)
			})
		}),
	}
}

func newExtractOrphansCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "extract DIRECTORY [OBJECT...]",
		Short:   "Copy the named orphan objects, or all, to files in a local directory",
		Example: "  mirrorfs orphans extract --cluster demo recovered",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			ctx, directory := command.Context(), arguments[0]
			if err := os.MkdirAll(directory, 0o700); err != nil {
				return err
			}
			key, err := global.loadOperatorKey()
			if err != nil {
				return err
			}
			pool := mirrorio.NewPool(nil)
			pool.SetTLSPolicy(mirrorio.TLSPolicy{GetConfig: hostcert.NewAuthority(key).GetClientConfig})
			defer pool.Close()
			failureCount := 0
			count, offlineCount, err := visitOrphans(ctx, operator, arguments[1:], func(store object.StoreID, orphans []admin.Orphan) error {
				page := &orphanPage{operator: operator, pool: pool, store: store, orphans: orphans}
				for index := range orphans {
					orphan := &orphans[index]
					if err := extractOrphan(ctx, page, orphan, directory); ctx.Err() != nil {
						return context.Cause(ctx)
					} else if err != nil {
						printError(fmt.Errorf("object %s on %s: %w", orphan.Object, orphan.ServerName, err))
						failureCount++
					}
				}
				return nil
			})
			if err == nil && failureCount > 0 {
				err = fmt.Errorf("%d of %s could not be extracted", failureCount, formatCount(count, "object"))
			}
			// A later delete --all would remove what was skipped.
			if err == nil && offlineCount > 0 && len(arguments) == 1 {
				err = fmt.Errorf("extracted %s, but none from %s", formatCount(count, "object"), formatCount(offlineCount, "offline data server"))
			}
			if err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"object_count": count}, "Extracted %s to %s.", formatCount(count, "object"), directory)
		}),
	}
}

func newDeleteOrphansCommand(global *globalFlags) *cobra.Command {
	var isAll bool
	command := &cobra.Command{
		Use:     "delete --all | OBJECT...",
		Short:   "Delete orphan objects permanently",
		Example: "  mirrorfs orphans delete --cluster demo --all",
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			if isAll == (len(arguments) > 0) {
				return errors.New("pass either --all or the names of objects")
			}
			count, _, err := visitOrphans(command.Context(), operator, arguments, func(store object.StoreID, page []admin.Orphan) error {
				objects := make([]object.ID, len(page))
				for index, orphan := range page {
					objects[index] = orphan.Object
				}
				return operator.DeleteOrphans(command.Context(), store, objects)
			})
			if err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"object_count": count}, "Deleted %s.", formatCount(count, "object"))
		}),
	}
	command.Flags().BoolVar(&isAll, "all", false, "delete every orphan object")
	return command
}
