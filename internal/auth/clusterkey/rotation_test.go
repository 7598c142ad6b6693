package clusterkey

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysOneStepApartAcceptEachOther(t *testing.T) {
	serverKey, path := saveNewKey(t)
	original, err := Load(path)
	require.NoError(t, err)
	serverConfig := serverKey.ServerTLSConfig()
	for _, step := range []RotationStep{StepAdd, StepActivate, StepRetire} {
		before, err := Load(path)
		require.NoError(t, err)
		_, err = Rotate(path, step)
		require.NoError(t, err)
		after, err := Load(path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(performHandshake(t, serverConfig, after.ClientTLSConfig())), step)
		require.NoError(t, serverKey.Reload(path))
		require.NoError(t, errors.Join(performHandshake(t, serverConfig, before.ClientTLSConfig())), step)
	}
	retiredClient := serverKey.ClientTLSConfig()
	retiredClient.GetClientCertificate = original.ClientTLSConfig().GetClientCertificate
	serverError, _ := performHandshake(t, serverConfig, retiredClient)
	require.ErrorIs(t, serverError, errUnknownCertificate)
}

func TestSkippedStepIsRefused(t *testing.T) {
	key, path := saveNewKey(t)
	_, err := Rotate(path, StepRetire)
	require.ErrorContains(t, err, `step "retire", expected "add"`)
	for _, step := range []RotationStep{StepAdd, StepActivate} {
		_, err = Rotate(path, step)
		require.NoError(t, err)
	}
	expected := key.GetRing()
	require.ErrorContains(t, key.Reload(path), "more than one step")
	require.Same(t, expected, key.GetRing())
}
