// Package fstab keeps a server from taking the mount point of a late disk for an empty disk.
package fstab

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// pathDecoder undoes the escapes of fstab(5).
var pathDecoder = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// CheckMounted returns an error if directory is missing or empty, and /etc/fstab mounts
// a file system on it or on an ancestor at boot, and that has not happened yet.
func CheckMounted(directory string) error {
	configured, _ := os.ReadFile("/etc/fstab") // A host without the file mounts nothing late.
	mounted, err := os.ReadFile("/proc/self/mounts")
	if err != nil {
		mounted = configured // Nothing shows that a mount is missing.
	}
	return checkTables(directory, string(configured), string(mounted))
}

func checkTables(directory, configuredTable, mountedTable string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 { // The server reports an unreadable directory.
		return nil
	}
	absolutePath, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	mountedPaths, resolvedPath := listMountPoints(mountedTable), resolveLinks(absolutePath)
	for _, mountPoint := range listMountPoints(configuredTable) {
		// The other mount points are not accessed, because one can belong to a server that does not answer.
		isAncestor := strings.HasPrefix(absolutePath+"/", mountPoint+"/") || strings.HasPrefix(resolvedPath+"/", mountPoint+"/")
		if isAncestor && !slices.Contains(mountedPaths, resolveLinks(mountPoint)) {
			return fmt.Errorf("directory %s has no data, and %s is in /etc/fstab but not mounted; mount it, or remove that entry", directory, mountPoint)
		}
	}
	return nil
}

// listMountPoints omits the entries with the option noauto.
func listMountPoints(table string) (paths []string) {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		isManual := len(fields) > 3 && slices.Contains(strings.Split(fields[3], ","), "noauto")
		if len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && !isManual {
			paths = append(paths, filepath.Clean(pathDecoder.Replace(fields[1])))
		}
	}
	return paths
}

// resolveLinks resolves the symbolic links in the part of absolutePath that exists.
func resolveLinks(absolutePath string) string {
	if resolved, err := filepath.EvalSymlinks(absolutePath); err == nil || absolutePath == "/" {
		return resolved
	}
	return filepath.Join(resolveLinks(filepath.Dir(absolutePath)), filepath.Base(absolutePath))
}
