package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyChangedFailureDomainNeedsScan(t *testing.T) {
	var record serverRecord
	record.setFailureDomain("host")
	record.Boot = 1
	record.setFailureDomain("host")
	require.False(t, record.NeedsDomainScan)
	record.setFailureDomain("rack")
	record.setFailureDomain("host")
	require.True(t, record.NeedsDomainScan, "files may have been placed while the domain was different")
}
