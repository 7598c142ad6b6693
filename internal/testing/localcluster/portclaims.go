package localcluster

import (
	"os"
	"path/filepath"
	"strconv"
)

// A claim is a symbolic link in the user's cache directory from a port block to the description of its cluster.
// Marker sockets end with their processes. A claim also keeps new clusters off the ports of a cluster whose
// servers are all stopped, until its directory is removed.
//
// Claims only order the candidate blocks, so a cluster works without a writable cache directory.

func getClaimPath(firstPort int) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "mirrorfs", "port-blocks", strconv.Itoa(firstPort)), err
}

// claimBlocks replaces the claims of the blocks. The caller holds their markers.
func (b portBlocks) claimBlocks(descriptionPath string) {
	for _, firstPort := range b {
		if path, err := getClaimPath(firstPort); err == nil && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
			_ = os.Remove(path)
			_ = os.Symlink(descriptionPath, path)
		}
	}
}

// isBlockClaimed reports whether the cluster that last claimed the block still exists.
func isBlockClaimed(firstPort int) bool {
	path, err := getClaimPath(firstPort)
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil
}
