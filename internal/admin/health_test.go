package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthRequiresTwoWritableFailureDomains(t *testing.T) {
	const cause = "fewer than 2 failure domains accept new files"
	for expected, second := range map[string]DataServer{
		"Healthy":                                {State: ServerActive, IsOnline: true, FailureDomain: "b"},
		"Degraded: 1 data server in maintenance": {State: ServerMaintenance, IsOnline: true, FailureDomain: "b"},
		"Cannot write: " + cause + ", 1 data server dead":             {State: ServerActive, IsOnline: true, FailureDomain: "a"},
		"Cannot write: " + cause + ", 2 data servers dead":            {State: ServerDead, IsOnline: true, FailureDomain: "b"},
		"Full: " + cause + ", 1 data server dead, 1 data server full": {State: ServerActive, IsOnline: true, IsFull: true, FailureDomain: "b"},
	} {
		status := Status{DataServers: []DataServer{
			{State: ServerActive, IsOnline: true, FailureDomain: "a"}, second, {State: ServerDead, IsEmpty: true, FailureDomain: "c"},
		}}
		require.Equal(t, expected, status.AssessHealth().String())
	}
}
