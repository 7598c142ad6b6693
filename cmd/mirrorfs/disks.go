package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/supervisor"
)

// diskFlags give a data server one process, with its own store, for each disk.
type diskFlags struct {
	directories []string
	// selectedDirectory is set only in the process of one disk.
	selectedDirectory string
}

func (d *diskFlags) register(flags *pflag.FlagSet) {
	flags.StringArrayVar(&d.directories, "disk", nil,
		"existing `DIRECTORY` on one disk, instead of --directory; repeatable; each further disk uses the next ports")
	flags.StringVar(&d.selectedDirectory, "selected-disk", "", "serve only this one of the disks")
	flags.Lookup("selected-disk").Hidden = true
}

func (d *diskFlags) validate() error {
	for index, directory := range d.directories {
		d.directories[index] = filepath.Clean(directory)
		if !filepath.IsAbs(directory) || slices.Index(d.directories, d.directories[index]) != index {
			return fmt.Errorf("--disk %q, expected an absolute path that is listed once", directory)
		}
	}
	return nil
}

// checkPortRanges refuses listening addresses with which only some of the disks could start.
func (f *dsFlags) checkPortRanges() error {
	addresses := []string{f.nfsAddress, f.controlAddress, f.pprofAddress, f.metricsAddress}
	for index, address := range addresses {
		for _, other := range addresses[:index] {
			if diskCount := len(f.disks.directories); setup.HasOverlappingPorts(address, other, diskCount) {
				return fmt.Errorf("the listening addresses %s and %s must be at least %d ports apart, because each disk adds its index", other, address, diskCount)
			}
		}
	}
	return nil
}

// superviseDisks repeats the command line of this process once for each disk.
func (d *diskFlags) superviseDisks(ctx context.Context, logger *slog.Logger) error {
	// This path stays valid, and keeps its version, while a package upgrade replaces the file.
	processes := supervisor.New("/proc/self/exe", logger)
	for _, directory := range d.directories {
		processes.AddChild(directory, append(slices.Clone(os.Args[1:]), "--selected-disk="+directory))
	}
	handleReloads(ctx, processes.Reload)
	if err := processes.Run(ctx); errors.Is(err, supervisor.ErrAllStopped) {
		return fmt.Errorf("no disk is left: %w", err)
	}
	return nil
}

// selectDisk turns the flags of the host into those of the selected disk. The
// name holds the path, not the index, so it survives a change of the list.
func (f *dsFlags) selectDisk() (err error) {
	f.directory = f.disks.selectedDirectory
	index := slices.Index(f.disks.directories, f.directory)
	if index < 0 {
		return fmt.Errorf("disk %s is no longer in the configuration", f.directory)
	}
	// Creating it would put a new store on the root file system in place of an unmounted disk.
	if _, err := os.Stat(f.directory); err != nil {
		return fmt.Errorf("--disk: %w; mount the disk, or create the directory on a new one", err)
	}
	f.config.Name += ":" + f.directory
	for _, address := range []*string{
		&f.nfsAddress, &f.controlAddress, &f.pprofAddress, &f.metricsAddress,
		&f.config.AdvertisedNFSAddress, &f.config.AdvertisedControlAddress,
	} {
		if *address, err = setup.OffsetPort(*address, index); err != nil {
			return fmt.Errorf("disk %s: %w", f.directory, err)
		}
	}
	return nil
}
