package transfer

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"strings"

	"github.com/zeebo/xxh3"
)

// A temporary name is temporaryPrefix, a hash of the target's name, a dot and a random suffix.
const temporaryPrefix = ".mirrorfs-cp-"

// getTemporaryStem returns the part that all temporary names for target share.
func getTemporaryStem(target Location) string {
	return fmt.Sprintf("%s%016x", temporaryPrefix, xxh3.HashString(path.Base(target.Path)))
}

func makeTemporaryName(target Location) string { return getTemporaryStem(target) + "." + rand.Text() }

func makeTemporaryLocation(target Location) Location {
	return target.getParent().join(makeTemporaryName(target))
}

// temporaryTable holds the names of one directory's temporary files, by their stems.
type temporaryTable map[string][]string

// listTemporaries returns nil unless the copy is an update that may remove them.
func (c *copier) listTemporaries(ctx context.Context, directory Location) temporaryTable {
	if !c.options.IsUpdate || c.options.IsDryRun {
		return nil
	}
	table := temporaryTable{}
	for info, err := range directory.FileSystem.ListDirectory(ctx, directory.Path) {
		if err != nil {
			break // A directory without read permission can still receive files.
		}
		if name := info.Name(); strings.HasPrefix(name, temporaryPrefix) {
			stem := strings.TrimSuffix(name, path.Ext(name))
			table[stem] = append(table[stem], name)
		}
	}
	return table
}

// removeFiles removes what killed copies to target have left. The temporary
// files of other targets stay, because a concurrent copy may be writing them.
func (t temporaryTable) removeFiles(ctx context.Context, source entry, target Location) error {
	if len(t) == 0 {
		return nil
	}
	for _, name := range t[getTemporaryStem(target)] {
		if !strings.HasSuffix(name, markerSuffix) {
			_ = target.FileSystem.Unlink(ctx, target.getParent().join(name).Path) // It may be another user's.
		} else if err := consumeMarkerFile(ctx, source, target); err != nil {
			return err
		}
	}
	return nil
}
