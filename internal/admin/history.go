package admin

import (
	"context"
	"encoding/json"
	"net/http"
)

const (
	getUserLoadsPath = "/v1/get-user-loads"
	getHistoryPath   = "/v1/get-history"
)

// History is the part of Backend through which the members record the dashboard's history, and a dashboard fetches it.
type History interface {
	// GetUserLoads is GetUsage for the users alone, without their names.
	GetUserLoads(ctx context.Context) (Usage, error)
	// GetHistory returns what the active member has recorded, in the format of package dashboard.
	GetHistory(ctx context.Context) (json.RawMessage, error)
}

func registerHistory(mux *http.ServeMux, backend History) {
	registerCall(mux, getUserLoadsPath, func(ctx context.Context, _ request) (Usage, error) { return backend.GetUserLoads(ctx) })
	registerCall(mux, getHistoryPath, func(ctx context.Context, _ request) (json.RawMessage, error) { return backend.GetHistory(ctx) })
}

// GetUserLoads implements Backend.
func (c *Client) GetUserLoads(ctx context.Context) (usage Usage, err error) {
	err = c.call(ctx, getUserLoadsPath, request{}, &usage)
	return usage, err
}

// GetHistory implements Backend.
func (c *Client) GetHistory(ctx context.Context) (history json.RawMessage, err error) {
	err = c.call(ctx, getHistoryPath, request{}, &history)
	return history, err
}
