package export

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func findAccess(rules Rules, address string) *Access {
	if access, err := rules.FindAccess(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), true); err == nil {
		return &access
	}
	return nil
}

func TestLongestPrefixDecides(t *testing.T) {
	rules, err := ParseRules([]string{"10.1.2.3, no_root_squash", "10.0.0.0/8,ro", "10.1.0.0/16,rw", "10.2.0.0/16,linux-sync", "fe80::/10"})
	require.NoError(t, err)
	for address, expected := range map[string]*Access{
		"10.9.0.1:5000":          {IsReadOnly: true},
		"10.1.0.1:5000":          {},
		"10.2.0.1:5000":          {DeclaresLinuxSync: true},
		"10.1.2.3:5000":          {TrustsRoot: true},
		"[::ffff:10.1.2.3]:5000": {TrustsRoot: true},
		"[fe80::1%eth0]:5000":    {},
		"127.0.0.1:5000":         nil,
	} {
		require.Equal(t, expected, findAccess(rules, address), address)
	}
}

func TestOnlyInsecureRuleAdmitsUnprivilegedClient(t *testing.T) {
	rules, err := ParseRules([]string{"10.0.0.0/8,insecure", "10.1.0.0/16"})
	require.NoError(t, err)
	_, err = rules.FindAccess(&net.TCPAddr{IP: net.IPv4(10, 1, 0, 1)}, false)
	require.ErrorIs(t, err, ErrUnprivileged)
	_, err = rules.FindAccess(&net.TCPAddr{IP: net.IPv4(10, 2, 0, 1)}, false)
	require.NoError(t, err)
}

func TestDefaultRulesAdmitOnlyLoopbackAndSquashRoot(t *testing.T) {
	require.Equal(t, &Access{}, findAccess(GetDefaultRules(), "127.0.0.9:5000"))
	require.Equal(t, &Access{}, findAccess(GetDefaultRules(), "[::1]:5000"))
	require.Nil(t, findAccess(GetDefaultRules(), "192.0.2.1:700"))
}

func TestInvalidRuleNamesTheCause(t *testing.T) {
	for expectedMessage, texts := range map[string][]string{
		"expected an address such as":      {"*.example.org"},
		"expected 10.0.0.0/16 or 10.0.0.5": {"10.0.0.5/16"},
		`option "readonly"`:                {"10.0.0.0/16,readonly"},
		"ro and rw both apply":             {"10.0.0.0/16,ro,rw"},
		"already has a rule":               {"10.0.0.1", "10.0.0.1/32,ro"},
	} {
		_, err := ParseRules(texts)
		require.ErrorContains(t, err, expectedMessage)
	}
}
