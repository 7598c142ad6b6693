package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestPathCallsSucceedWhileTheirNamesAreReplaced(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	publisher, user := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	publish := func() error {
		return errors.Join(
			publisher.WriteFile(ctx, "temporary", nil, 0o644), publisher.Rename(ctx, "temporary", "file"),
			publisher.Symlink(ctx, "file", "temporary"), publisher.Rename(ctx, "temporary", "link"))
	}
	require.NoError(t, publish())
	calls, callsCtx := errgroup.WithContext(ctx)
	for _, call := range []func(round int) error{
		func(int) error { return user.Chmod(ctx, "file", 0o644) },
		func(int) error { return user.Truncate(ctx, "link", 0) },
		func(round int) error { return user.Link(ctx, "file", fmt.Sprint("snapshot", round)) },
		func(int) error { _, err := user.Readlink(ctx, "link"); return err },
		func(int) error { _, err := user.Stat(ctx, "link"); return err },
		func(int) error { _, err := user.ReadFile(ctx, "link"); return err },
	} {
		calls.Go(func() (err error) {
			for round := 0; round < 300 && err == nil; round++ {
				err = call(round)
			}
			return err
		})
	}
	result := make(chan error, 1)
	go func() { result <- calls.Wait() }()
	for callsCtx.Err() == nil {
		require.NoError(t, publish())
	}
	require.NoError(t, <-result)
}
