package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/exporttable"
)

// ListExports implements admin.Exports.
func (b *Backend) ListExports(ctx context.Context) ([]admin.ExportRule, error) {
	rules := []admin.ExportRule{}
	for _, entry := range b.Exports.ListEntries() {
		rule := admin.ExportRule{Network: entry.Network, Rule: entry.String(), Source: string(entry.Source)}
		if _, err := b.Namespace.ResolveDirectory(entry.Path); err != nil {
			rule.Problem = fmt.Sprintf("%s: %v", entry.Path, err)
		}
		rules = append(rules, rule)
	}
	return rules, b.finishCall(ctx, nil)
}

// AddExport implements admin.Exports.
func (b *Backend) AddExport(ctx context.Context, text string) (admin.ExportChange, error) {
	return b.changeExport(ctx, text, func(rule export.Rule, revoker exporttable.Revoker) (exporttable.Change, error) {
		if _, err := b.Namespace.ResolveDirectory(rule.Path); err != nil {
			return exporttable.Change{}, fmt.Errorf("export path %q: %w", rule.Path, err)
		}
		return b.Exports.AddRule(rule, revoker)
	})
}

// RemoveExport implements admin.Exports.
func (b *Backend) RemoveExport(ctx context.Context, text string) (admin.ExportChange, error) {
	return b.changeExport(ctx, text, func(rule export.Rule, revoker exporttable.Revoker) (exporttable.Change, error) {
		return b.Exports.RemoveRule(rule.Network, revoker)
	})
}

func (b *Backend) changeExport(ctx context.Context, text string, apply func(export.Rule, exporttable.Revoker) (exporttable.Change, error)) (admin.ExportChange, error) {
	rule, err := export.ParseRule(text)
	if err != nil {
		return admin.ExportChange{}, fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	change, err := apply(rule, b.NewRevoker())
	switch {
	case errors.Is(err, exporttable.ErrNoRule):
		err = fmt.Errorf("%w: %w", admin.ErrNotFound, err)
	case errors.Is(err, exporttable.ErrFull):
		err = fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	result := admin.ExportChange{Network: rule.Network, RevokedClientCount: change.RevokedClientCount}
	if change.Before != nil {
		result.PreviousRule = change.Before.String()
	}
	if change.After != nil {
		result.Rule = change.After.String()
	}
	return result, b.finishPolicyChange(ctx, err)
}

// finishPolicyChange is finishChange for a change of a rule or a certificate, which a metadata restore must not undo.
func (b *Backend) finishPolicyChange(ctx context.Context, err error) error {
	if err = b.finishChange(ctx, err); err != nil {
		return err
	}
	if err := b.Policies.SavePolicy(ctx); err != nil {
		return fmt.Errorf("the change is in effect, but a metadata restore would undo it until a data server has saved it: %w", err)
	}
	return nil
}

// NewRevoker returns the revoker of this term's clients and handles.
func (b *Backend) NewRevoker() exporttable.Revoker {
	return exporttable.Revoker{RevokeHosts: b.Sessions.RevokeHosts, HasClient: b.Sessions.HasHost, ExpireReadHandles: b.Registry.ExpireReadHandles}
}
