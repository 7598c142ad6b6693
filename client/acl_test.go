package client_test

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
)

func TestRevokedACLEntryEndsCachedLookupsAndOpens(t *testing.T) {
	t.Parallel()
	h := startCachingHost(t)
	ctx := t.Context()
	collaborator := client.WithCredentials(ctx, client.Credentials{UID: 5003, GID: 5003})
	// Both ACLs give the same mode.
	granted, revoked := acltest.MustParse("u::rwx,u:5003:rx,g::-,m::rx,o::-"), acltest.MustParse("u::rwx,u:5004:rx,g::-,m::rx,o::-")
	require.NoError(t, createAt(t, h.other, h.Root(), "file"))
	file := warmCache(t, h.Client, "file").Handle
	for name, access := range map[string]func() error{
		"/": func() error {
			_, err := h.Lookup(collaborator, h.Root(), "file")
			return err
		},
		"/file": func() error {
			warmCache(t, h.Client, "file")
			opened, err := h.OpenHandle(collaborator, file, os.O_RDONLY)
			if err != nil {
				return err
			}
			return opened.Close()
		},
	} {
		for range 10 {
			require.NoError(t, h.other.SetAccessACL(ctx, name, granted))
			require.NoError(t, access(), name)
			require.NoError(t, h.other.SetAccessACL(ctx, name, revoked))
			require.ErrorIs(t, access(), syscall.EACCES, name)
		}
	}
}

func TestProvisionalLookupCachesTheRightsOfAnotherUser(t *testing.T) {
	t.Parallel()
	h := startCachingHost(t)
	require.NoError(t, createAt(t, h.other, h.Root(), "file"))
	h.repeatUntilCached(func() { warmCache(t, h.Client, "file") }, func(ctx context.Context) {
		_, err := h.Lookup(fsclient.WithProvisionalSize(client.WithCredentials(ctx, client.Credentials{UID: 5003})), h.Root(), "file")
		require.NoError(t, err)
	})
}

func TestLongestACLIsInheritedAndInvalidOnesAreRefused(t *testing.T) {
	t.Parallel()
	h := startCachingHost(t)
	ctx, longest := client.WithUmask(t.Context(), 0o077), acltest.MakeLongACL(acl.MaxEntryCount)
	require.NoError(t, h.SetDefaultACL(ctx, "/", longest))
	require.ErrorIs(t, h.SetDefaultACL(ctx, "/", acltest.MakeLongACL(acl.MaxEntryCount+1)), syscall.E2BIG)
	require.EqualError(t, h.SetAccessACL(ctx, "/", longest[1:]), `setfacl /: ACL lacks the entry "user::": invalid argument`)

	const childCount = 50
	for index := range childCount {
		require.NoError(t, h.Mkdir(ctx, fmt.Sprint(index), 0o777))
	}
	h.cluster.RestartNode("mds0")
	listedCount := 0
	for entry, err := range h.ReadDir(ctx, "/") {
		require.NoError(t, err)
		require.Equal(t, []client.ACL{longest, longest}, []client.ACL{entry.Attributes.AccessACL(), entry.Attributes.DefaultACL()})
		listedCount++
	}
	require.Equal(t, childCount, listedCount)
}

func TestTruncatingCreateWithUmaskChangesTheFileOnce(t *testing.T) {
	t.Parallel()
	h := startCachingHost(t)
	file, err := h.OpenFile(client.WithUmask(t.Context(), 0o027), "/file", os.O_RDONLY|os.O_CREATE|os.O_TRUNC, 0o666)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	attributes := warmCache(t, h.other, "file")
	require.EqualValues(t, 0o640, attributes.FileMode())
	require.EqualValues(t, 1, attributes.Change, "a truncation by the creator could remove another host's writes")
}
