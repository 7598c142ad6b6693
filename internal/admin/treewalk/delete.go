package treewalk

import (
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// maxDeletionCount limits the removals for which the commit of a client can have to wait.
	maxDeletionCount = 256
	// maxDeletionPathBytes keeps a request below the limit of the operator API.
	maxDeletionPathBytes = 512 << 10
	gracePollInterval    = 200 * time.Millisecond
)

// DeleteMatches moves each of matches that is no directory to the trash, unless it is recent, open or has changed. It passes them
// to report with their results, and overwrites matches. It waits for the end of a grace period, until which opens are unknown.
func DeleteMatches(ctx context.Context, backend admin.Space, matches []Match, report func([]Match) error) error {
	var recent []Match
	for _, match := range matches {
		if match.IsRecent && !match.Type.IsDir() {
			match.Outcome = admin.FileRecent
			recent = append(recent, match)
		}
	}
	if len(recent) > 0 {
		if err := report(recent); err != nil {
			return err
		}
	}
	for matches = slices.DeleteFunc(matches, func(match Match) bool { return match.Type.IsDir() || match.IsRecent }); len(matches) > 0; {
		var files []admin.FoundFile
		for pathBytes := 0; len(files) < min(len(matches), maxDeletionCount) && pathBytes < maxDeletionPathBytes; {
			match := &matches[len(files)]
			files = append(files, admin.FoundFile{FileVersion: match.FileVersion, Path: []byte(match.Path)})
			pathBytes += len(match.Path)
		}
		results, err := backend.DeleteFoundFiles(ctx, files)
		if err != nil {
			return err
		}
		if len(results) == 0 && !contexttime.Sleep(ctx, gracePollInterval) {
			return context.Cause(ctx)
		}
		for index, result := range results {
			matches[index].DeletionResult = result
		}
		if err := report(matches[:len(results)]); err != nil {
			return err
		}
		matches = matches[len(results):]
	}
	return nil
}
