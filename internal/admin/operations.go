package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MaxOrphanCount limits the objects of one ListOrphans or DeleteOrphans call.
const MaxOrphanCount = 512

// Operations is the part of Backend for backups, orphan objects and the placement of data.
type Operations interface {
	// WriteBackup writes a consistent copy of the metadata to output.
	WriteBackup(ctx context.Context, output io.Writer) error
	// ListOrphans examines the next objects of store with IDs above after.
	ListOrphans(ctx context.Context, store object.StoreID, after object.ID) (OrphanPage, error)
	// DeleteOrphans schedules the deletion of those of objects that are orphans.
	DeleteOrphans(ctx context.Context, store object.StoreID, objects []object.ID) error
	// RemoveServer forgets a stopped data server on which no file has a mirror.
	RemoveServer(ctx context.Context, serverName string) error
	// SetRebalancing starts or stops the rebalance. The end of the term also stops it.
	SetRebalancing(ctx context.Context, isActive bool) error
	// SetChildMirrorCounts sets the mirror count of the next files and directories in a directory.
	SetChildMirrorCounts(ctx context.Context, position DirectoryPosition, count uint32) (ChildPage, error)
}

// Orphan is an object that no file refers to.
type Orphan struct {
	MirrorHandle
	Length uint64 `json:"length"`
	// Path names the file that the object belonged to, and is empty if the metadata lacks that file.
	Path string `json:"path"`
}

// OrphanPage is a part of a store's orphans. It can be empty before the end.
type OrphanPage struct {
	Orphans []Orphan `json:"orphans"`
	// Last is the last object examined, or the zero ID at the end.
	Last object.ID `json:"last"`
}

// DirectoryPosition is a position in the listing of a directory.
type DirectoryPosition struct {
	// Path names the directory if Directory is zero. It is a byte string, like request.Path.
	Path      []byte        `json:"path,omitempty"`
	Directory object.FileID `json:"directory_id"`
	Cookie    uint64        `json:"cookie"`
	// TrashAfter, unless it is nil, selects the trash at and below Path instead, after that entry.
	TrashAfter *TrashKey `json:"trash_after,omitempty"`
	// Renames is the zero value at the start of a walk, and then that of the previous page.
	Renames RenamePosition `json:"renames"`
}

// RenamePosition says up to which rename a walk of the tree at Root has handled the files that moved behind it.
type RenamePosition struct {
	Root  object.FileID `json:"root_id"`
	Term  uint64        `json:"term"`
	Index uint64        `json:"index"`
}

// ChildPage is the result of SetChildMirrorCounts.
type ChildPage struct {
	FileCount int `json:"file_count"`
	// Remaining has the rest of the directory, if any, and each subdirectory that was found.
	Remaining []DirectoryPosition `json:"remaining"`
	Renames   RenamePosition      `json:"renames"`
	// HasMissedRenames means that the walk must start again, because the renames since its previous page are unknown.
	HasMissedRenames bool `json:"missed_renames,omitempty"`
}

// RebalanceStatus describes the running or the latest rebalance of the term.
type RebalanceStatus struct {
	IsActive   bool   `json:"active"`
	MovedCount uint64 `json:"moved_count"`
	MovedBytes uint64 `json:"moved_bytes"`
}

const (
	writeBackupPath          = "/v1/write-backup"
	listOrphansPath          = "/v1/list-orphans"
	deleteOrphansPath        = "/v1/delete-orphans"
	removeServerPath         = "/v1/remove-server"
	setRebalancingPath       = "/v1/set-rebalancing"
	setChildMirrorCountsPath = "/v1/set-child-mirror-counts"
)

// ErrUnconfirmed precedes the first byte of a backup of metadata that may be outdated. It is an ErrUnavailable.
var ErrUnconfirmed = fmt.Errorf("%w: the data servers have not confirmed that the metadata is current", ErrUnavailable)

type orphanRequest struct {
	Store   object.StoreID `json:"store_id,string"`
	After   object.ID      `json:"after"`
	Objects []object.ID    `json:"objects"`
}

type childRequest struct {
	Position    DirectoryPosition `json:"position"`
	MirrorCount uint32            `json:"mirror_count"`
}

func registerOperations(mux *http.ServeMux, backend Backend) {
	mux.HandleFunc("POST "+writeBackupPath, func(writer http.ResponseWriter, httpRequest *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		if err := backend.WriteBackup(httpRequest.Context(), writer); errors.Is(err, ErrUnconfirmed) {
			writeError(writer, err)
		} else if err != nil {
			// The status may have been sent, so only a broken stream can tell the client.
			panic(http.ErrAbortHandler)
		}
	})
	registerCall(mux, listOrphansPath, func(ctx context.Context, r orphanRequest) (OrphanPage, error) {
		return backend.ListOrphans(ctx, r.Store, r.After)
	})
	registerCall(mux, deleteOrphansPath, func(ctx context.Context, r orphanRequest) (emptyReply, error) {
		return emptyReply{}, backend.DeleteOrphans(ctx, r.Store, r.Objects)
	})
	registerCall(mux, removeServerPath, func(ctx context.Context, r request) (emptyReply, error) {
		return emptyReply{}, backend.RemoveServer(ctx, r.ServerName)
	})
	registerCall(mux, setRebalancingPath, func(ctx context.Context, isActive bool) (emptyReply, error) {
		return emptyReply{}, backend.SetRebalancing(ctx, isActive)
	})
	registerCall(mux, setChildMirrorCountsPath, func(ctx context.Context, r childRequest) (ChildPage, error) {
		return backend.SetChildMirrorCounts(ctx, r.Position, r.MirrorCount)
	})
}

// WriteBackup implements Backend. It fails if the stream stalls for attemptTimeout, and is not repeated then.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer) error {
	return c.callWithRetries(ctx, func(address string) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stallTimer := time.AfterFunc(attemptTimeout, func() { cancel(fmt.Errorf("no data for %v", attemptTimeout)) })
		defer stallTimer.Stop()
		response, err := sendRequest(ctx, &http.Client{Transport: c.httpClient.Transport}, address, writeBackupPath, nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		for buffer := make([]byte, 1<<20); ; stallTimer.Reset(attemptTimeout) {
			count, readErr := response.Body.Read(buffer)
			stallTimer.Stop()
			if _, err := output.Write(buffer[:count]); err != nil || errors.Is(readErr, io.EOF) {
				return err
			} else if readErr != nil {
				return fmt.Errorf("the backup from %s is incomplete: %w", address, readErr)
			}
		}
	})
}

// ListOrphans implements Backend.
func (c *Client) ListOrphans(ctx context.Context, store object.StoreID, after object.ID) (OrphanPage, error) {
	var page OrphanPage
	err := c.call(ctx, listOrphansPath, orphanRequest{Store: store, After: after}, &page)
	return page, err
}

// DeleteOrphans implements Backend.
func (c *Client) DeleteOrphans(ctx context.Context, store object.StoreID, objects []object.ID) error {
	return c.call(ctx, deleteOrphansPath, orphanRequest{Store: store, Objects: objects}, &emptyReply{})
}

// RemoveServer implements Backend.
func (c *Client) RemoveServer(ctx context.Context, serverName string) error {
	return c.call(ctx, removeServerPath, request{ServerName: serverName}, &emptyReply{})
}

// SetRebalancing implements Backend.
func (c *Client) SetRebalancing(ctx context.Context, isActive bool) error {
	return c.call(ctx, setRebalancingPath, isActive, &emptyReply{})
}

// SetChildMirrorCounts implements Backend.
func (c *Client) SetChildMirrorCounts(ctx context.Context, position DirectoryPosition, count uint32) (ChildPage, error) {
	var page ChildPage
	err := c.call(ctx, setChildMirrorCountsPath, childRequest{Position: position, MirrorCount: count}, &page)
	return page, err
}

// SetTreeMirrorCount sets the mirror count of path and of everything below it,
// and returns the number of files below it. It can be repeated after an interruption.
func (c *Client) SetTreeMirrorCount(ctx context.Context, path string, count uint32) (fileCount int, err error) {
	for isComplete := false; !isComplete && err == nil; {
		if err = c.SetMirrorCount(ctx, path, count); err == nil {
			fileCount, isComplete, err = c.walkMirrorCounts(ctx, path, count)
		}
	}
	return fileCount, err
}

// walkMirrorCounts ends early, without isComplete, if it may have missed a file.
func (c *Client) walkMirrorCounts(ctx context.Context, path string, count uint32) (fileCount int, isComplete bool, err error) {
	var renames RenamePosition
	isVisited := map[object.FileID]bool{}
	for stack := []DirectoryPosition{{Path: []byte(path)}}; len(stack) > 0; {
		position := stack[len(stack)-1]
		position.Renames, stack = renames, stack[:len(stack)-1]
		page, err := c.SetChildMirrorCounts(ctx, position, count)
		if err != nil || page.HasMissedRenames {
			return fileCount, false, err
		}
		renames, fileCount = page.Renames, fileCount+page.FileCount
		for _, next := range page.Remaining {
			if next.Cookie != 0 || next.TrashAfter != nil || !isVisited[next.Directory] {
				stack, isVisited[next.Directory] = append(stack, next), true
			}
		}
	}
	return fileCount, true, nil
}
