package namespace

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// createFullQuota returns a quota at both limits, and the removed file that fills it.
func (f *fixture) createFullQuota() (directory, orphan object.FileID) {
	directory = f.createQuota("project", QuotaAmount{Bytes: 100, FileCount: 2})
	require.NoError(f.t, f.settleGrowth(f.t.Context()))
	orphan = f.createSizedFile(directory, "removed", 100)
	_, err := f.Remove(superuser, directory, "removed", nil)
	require.NoError(f.t, err)
	return directory, orphan
}

func TestQuotaWaitsBrieflyForCloseOfRemovedFile(t *testing.T) {
	f := newFixture(t, Config{})
	directory, orphan := f.createFullQuota()
	create := func() error {
		_, _, err := f.Create(superuser, directory, "new", CreateRequest{Type: TypeRegular}, nil)
		return err
	}
	require.ErrorIs(t, create(), syscall.EAGAIN)
	require.Eventually(t, func() bool { return create() == syscall.EDQUOT }, time.Minute, 10*time.Millisecond) //nolint:errorlint // It is not wrapped.
	require.NoError(t, f.Destroy(orphan, nil))
	require.NoError(t, create())
	require.Empty(t, f.quotas.find(f.requireInode(directory).quota.id).orphans.byID)
}

func TestUnchargedOrphanCountsAgainAfterReclaim(t *testing.T) {
	f := newFixture(t, Config{})
	directory, orphan := f.createFullQuota()
	for change, expectedHeadroom := range []uint64{100, 0} {
		require.NoError(t, []func(object.FileID) error{f.UnchargeOrphan, f.RechargeOrphan}[change](orphan))
		headroom, _ := f.GetQuotaHeadroom(directory)
		require.Equal(t, expectedHeadroom, headroom)
	}
}

func TestReservationCoversAcceptedWritesBeyondTheLimit(t *testing.T) {
	f := newFixture(t, Config{})
	file := f.createSizedFile(f.createQuota("project", QuotaAmount{Bytes: 100}), "file", 0)
	require.NoError(t, f.settleGrowth(t.Context()))
	for _, sizes := range [][3]uint64{{500, 500, 0}, {600, 0, 500}} {
		sizeLimit, err := f.ReserveQuota(file, sizes[0], sizes[1], sizes[2])
		require.NoError(t, err)
		require.EqualValues(t, 500, sizeLimit)
	}
}
