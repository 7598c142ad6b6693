package admin

import (
	"context"
	"net/http"
	"net/netip"
)

const (
	listExportsPath  = "/v1/list-exports"
	addExportPath    = "/v1/add-export"
	removeExportPath = "/v1/remove-export"
)

// Exports is the part of Backend that manages export rules. A rule has the form NETWORK[,OPTION...].
type Exports interface {
	// ListExports returns the rules, ordered by network.
	ListExports(ctx context.Context) ([]ExportRule, error)
	// AddExport stores rule in place of any other for its network, and applies it to the connected clients.
	AddExport(ctx context.Context, rule string) (ExportChange, error)
	// RemoveExport removes the rule that has the network of rule, whatever its options.
	RemoveExport(ctx context.Context, rule string) (ExportChange, error)
}

// ExportRule is a rule with its origin.
type ExportRule struct {
	Network netip.Prefix `json:"network"`
	Rule    string       `json:"rule"`
	// Source is "cluster", "configuration", or "overridden" for a configured rule without effect.
	Source string `json:"source"`
	// Problem, if not empty, is the reason why the rule's path leads to no directory.
	Problem string `json:"problem,omitempty"`
}

// ExportChange is the effect of a change on the hosts of its network that have no more specific rule.
type ExportChange struct {
	Network netip.Prefix `json:"network"`
	// PreviousRule and Rule are empty where the hosts are refused.
	PreviousRule string `json:"previous_rule"`
	Rule         string `json:"rule"`
	// RevokedClientCount counts the clients that have lost a right, and with it their opens and locks.
	RevokedClientCount int `json:"revoked_client_count"`
}

type exportRequest struct {
	Rule string `json:"rule"`
}

func registerExports(mux *http.ServeMux, backend Backend) {
	registerCall(mux, listExportsPath, func(ctx context.Context, _ request) ([]ExportRule, error) {
		return backend.ListExports(ctx)
	})
	registerCall(mux, addExportPath, func(ctx context.Context, r exportRequest) (ExportChange, error) {
		return backend.AddExport(ctx, r.Rule)
	})
	registerCall(mux, removeExportPath, func(ctx context.Context, r exportRequest) (ExportChange, error) {
		return backend.RemoveExport(ctx, r.Rule)
	})
}

// ListExports implements Exports.
func (c *Client) ListExports(ctx context.Context) (rules []ExportRule, err error) {
	err = c.call(ctx, listExportsPath, request{}, &rules)
	return rules, err
}

// AddExport implements Exports.
func (c *Client) AddExport(ctx context.Context, rule string) (change ExportChange, err error) {
	err = c.callPolicyChange(ctx, addExportPath, exportRequest{rule}, &change)
	return change, err
}

// RemoveExport implements Exports.
func (c *Client) RemoveExport(ctx context.Context, rule string) (change ExportChange, err error) {
	err = c.callPolicyChange(ctx, removeExportPath, exportRequest{rule}, &change)
	return change, err
}
