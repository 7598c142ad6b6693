package namespace

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const revokedSizeLimit = 1000

// createReservedFiles returns two files of 100 bytes that are reserved up to revokedSizeLimit, in a quota whose limit is then set to limitBytes.
func (f *fixture) createReservedFiles(limitBytes uint64) (first, second object.FileID) {
	directory := f.createQuota("project", QuotaAmount{Bytes: 2 * revokedSizeLimit})
	require.NoError(f.t, f.settleGrowth(f.t.Context()))
	first, second = f.createSizedFile(directory, "first", 100), f.createSizedFile(directory, "second", 100)
	f.ReplaceReservation(first, revokedSizeLimit)
	f.ReplaceReservation(second, revokedSizeLimit)
	require.NoError(f.t, f.SetQuota(directory, QuotaAmount{Bytes: limitBytes}))
	return first, second
}

func (f *fixture) requireSizeLimit(file object.FileID, desiredSize, grantedSize, expected uint64) {
	f.t.Helper()
	sizeLimit, err := f.ReserveQuota(file, desiredSize, 0, grantedSize)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, sizeLimit)
}

func TestSuccessorsShareLoweredLimit(t *testing.T) {
	f := newFixture(t, Config{})
	first, second := f.createReservedFiles(300)
	f.requireSizeLimit(first, 201, 0, 100)
	f.requireSizeLimit(first, 160, 100, 160)
	f.requireSizeLimit(second, 140, 0, 140)
	_, err := f.ReserveQuota(second, 141, 0, 140)
	require.ErrorIs(t, err, syscall.EAGAIN)
	f.LowerReservation(first, revokedSizeLimit, 0)
	f.requireSizeLimit(second, 200, 140, 200)
	f.requireSizeLimit(second, 201, 200, 200)
	// The revoked writer returns.
	f.requireSizeLimit(first, 500, revokedSizeLimit, revokedSizeLimit)
}

func TestSuccessorGetsWholeReservationWithinLimit(t *testing.T) {
	f := newFixture(t, Config{})
	first, second := f.createReservedFiles(2 * revokedSizeLimit)
	f.requireSizeLimit(first, 101, 0, revokedSizeLimit)
	f.requireSizeLimit(second, 101, 0, revokedSizeLimit)
}
