package exporttable

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
)

const firstSerial, secondSerial hostcert.Serial = 7<<32 | 9, 7<<32 | 1

func TestRevocationOutlastsAnInterruptedTerm(t *testing.T) {
	leader := openLeader(t)
	table, firstEpoch := loadTable(t, leader, "10.0.0.0/8,tls")
	admitCertificate := func(serial hostcert.Serial) error {
		_, release, refusal := table.AdmitConnection(new(observedClient), true, serial)
		release()
		return refusal
	}
	require.ErrorIs(t, admitCertificate(firstSerial), ErrUnknownCertificate)
	for _, serial := range []hostcert.Serial{firstSerial, secondSerial} {
		_, err := table.AddCertificate("node1", serial, "")
		require.NoError(t, err)
	}
	_, err := table.commitRevocation("node1", true)
	require.NoError(t, err)
	require.ErrorIs(t, admitCertificate(firstSerial), ErrRevokedCertificate)
	require.NoError(t, admitCertificate(secondSerial))
	_, err = table.commitRevocation("node1", false)
	require.NoError(t, err)

	table, secondEpoch := loadTable(t, leader, "10.0.0.0/8,tls")
	require.Greater(t, secondEpoch, firstEpoch)
	_, err = table.AddCertificate("node1", secondSerial, "")
	require.NoError(t, err)
	require.ErrorIs(t, admitCertificate(secondSerial), ErrRevokedCertificate, "a repeated registration must not undo the revocation")
}

func TestInvalidRegistrationsAreRefused(t *testing.T) {
	table, _ := loadTable(t, openLeader(t))
	for _, invalid := range []Certificate{
		{Name: "node 1", Serial: firstSerial},
		{Name: "node1", Serial: 1},
		{Name: "node1", Serial: firstSerial, KeyFingerprint: strings.Repeat("0", maxFingerprintLength+1)},
	} {
		_, err := table.AddCertificate(invalid.Name, invalid.Serial, invalid.KeyFingerprint)
		require.ErrorIs(t, err, ErrInvalidCertificate)
	}
	for serial := range hostcert.Serial(MaxCertificateCount) {
		table.certificateBySerial[serial] = Certificate{}
	}
	_, err := table.AddCertificate("node1", firstSerial, "")
	require.ErrorContains(t, err, "limit")
}

func TestConfiguredTLSOptionEndsReadHandles(t *testing.T) {
	leader := openLeader(t)
	_, firstEpoch := loadTable(t, leader, "10.0.0.0/8")
	_, secondEpoch := loadTable(t, leader, "10.0.0.0/8,tls")
	require.Greater(t, secondEpoch, firstEpoch)
}
