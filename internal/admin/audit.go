package admin

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

const (
	getAuditSettingsPath  = "/v1/get-audit-settings"
	setAuditedTreePath    = "/v1/set-audited-tree"
	setAuditRetentionPath = "/v1/set-audit-retention"
	readAuditLogPath      = "/v1/read-audit-log"

	// actorHeader has the operator's user ID and quoted host name. The cluster key proves neither,
	// and the address of the connection can be that of a member that forwards it.
	actorHeader = "Mirrorfs-Actor"
	actorFormat = "%d %q"
	// auditPollInterval is the delay of a reader that has found no new entry.
	auditPollInterval = 100 * time.Millisecond
)

// Audit is the part of Backend for the audit log.
type Audit interface {
	// GetAuditSettings returns the audited trees and the retention.
	GetAuditSettings(ctx context.Context) (AuditSettings, error)
	// SetAuditedTree starts or ends the auditing of a tree.
	SetAuditedTree(ctx context.Context, tree AuditedTree) error
	// SetAuditRetention sets the age at which entries are deleted.
	SetAuditRetention(ctx context.Context, retention time.Duration) error
	// ReadAuditLog returns the next entries that query selects.
	ReadAuditLog(ctx context.Context, query auditlog.Query) (auditlog.Page, error)
}

// AuditSettings has the roots of the audited trees in ascending order, as byte strings like request.Path.
type AuditSettings struct {
	Paths     [][]byte      `json:"paths"`
	Retention time.Duration `json:"retention_ns"`
}

// AuditedTree is the setting of the directory at Path.
type AuditedTree struct {
	Path      []byte `json:"path"`
	IsEnabled bool   `json:"enabled"`
}

func registerAudit(mux *http.ServeMux, backend Backend) {
	registerCall(mux, getAuditSettingsPath, func(ctx context.Context, _ request) (AuditSettings, error) {
		return backend.GetAuditSettings(ctx)
	})
	registerCall(mux, setAuditedTreePath, func(ctx context.Context, tree AuditedTree) (emptyReply, error) {
		return emptyReply{}, backend.SetAuditedTree(ctx, tree)
	})
	registerCall(mux, setAuditRetentionPath, func(ctx context.Context, retention time.Duration) (emptyReply, error) {
		return emptyReply{}, backend.SetAuditRetention(ctx, retention)
	})
	registerCall(mux, readAuditLogPath, backend.ReadAuditLog)
}

// GetAuditSettings implements Backend.
func (c *Client) GetAuditSettings(ctx context.Context) (settings AuditSettings, err error) {
	err = c.call(ctx, getAuditSettingsPath, request{}, &settings)
	return settings, err
}

// SetAuditedTree implements Backend.
func (c *Client) SetAuditedTree(ctx context.Context, tree AuditedTree) error {
	return c.call(ctx, setAuditedTreePath, tree, &emptyReply{})
}

// SetAuditRetention implements Backend.
func (c *Client) SetAuditRetention(ctx context.Context, retention time.Duration) error {
	return c.call(ctx, setAuditRetentionPath, retention, &emptyReply{})
}

// ReadAuditLog implements Backend.
func (c *Client) ReadAuditLog(ctx context.Context, query auditlog.Query) (page auditlog.Page, err error) {
	err = c.call(ctx, readAuditLogPath, query, &page)
	return page, err
}

// ScanAuditLog visits the entries of query up to the present end of the log. It advances query.After, so
// that another call continues without a loss or a repetition, also after an error of the server.
func ScanAuditLog(ctx context.Context, backend Audit, query *auditlog.Query, visit func([]auditlog.Entry) error) error {
	for query.End = 0; ; {
		page, err := backend.ReadAuditLog(ctx, *query)
		if err != nil {
			return err
		}
		isStalled := page.Last == query.After
		query.After, query.End = page.Last, page.End
		if err := visit(page.Entries); err != nil || page.Last >= page.End {
			return err
		}
		if isStalled && !contexttime.Sleep(ctx, time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}

// AwaitAuditEntries separates two calls of ScanAuditLog. It returns false if ctx has ended.
func AwaitAuditEntries(ctx context.Context) bool { return contexttime.Sleep(ctx, auditPollInterval) }

// formatActor returns the value of actorHeader. Under sudo, the user is the one who has run that.
var formatActor = sync.OnceValue(func() string {
	uid := os.Getuid()
	if original, err := strconv.Atoi(os.Getenv("SUDO_UID")); uid == 0 && err == nil {
		uid = original
	}
	hostName, _ := os.Hostname() // Actor.Client has an address too.
	return fmt.Sprintf(actorFormat, uid, hostName)
})

type actorKey struct{}

// attachActors makes each request available to GetActor.
func attachActors(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		handler.ServeHTTP(writer, httpRequest.WithContext(context.WithValue(httpRequest.Context(), actorKey{}, httpRequest)))
	})
}

// GetActor returns the caller of the Backend method that has received ctx.
func GetActor(ctx context.Context) (actor auditlog.Actor) {
	if httpRequest, found := ctx.Value(actorKey{}).(*http.Request); found {
		var uid uint32
		if _, err := fmt.Sscanf(httpRequest.Header.Get(actorHeader), actorFormat, &uid, &actor.Host); err == nil {
			actor.UID = &uid
		}
		actor.Client = httpRequest.RemoteAddr
	}
	return actor
}
