package export

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func findAccess(rules Rules, address string) *Access {
	if access, err := rules.FindAccess(Connection{Address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), IsPrivileged: true}); err == nil {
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
	_, err = rules.FindAccess(Connection{Address: &net.TCPAddr{IP: net.IPv4(10, 1, 0, 1)}})
	require.ErrorIs(t, err, ErrUnprivileged)
	_, err = rules.FindAccess(Connection{Address: &net.TCPAddr{IP: net.IPv4(10, 2, 0, 1)}})
	require.NoError(t, err)
}

func TestDefaultRulesAdmitOnlyLoopbackAndSquashRoot(t *testing.T) {
	require.Equal(t, &Access{}, findAccess(GetDefaultRules(), "127.0.0.9:5000"))
	require.Equal(t, &Access{}, findAccess(GetDefaultRules(), "[::1]:5000"))
	require.Nil(t, findAccess(GetDefaultRules(), "192.0.2.1:700"))
}

func TestInvalidRuleNamesTheCause(t *testing.T) {
	for expectedMessage, texts := range map[string][]string{
		"expected an address such as":       {"*.example.org"},
		"expected 10.0.0.0/16 or 10.0.0.5":  {"10.0.0.5/16"},
		`option "readonly"`:                 {"10.0.0.0/16,readonly"},
		"ro and rw both apply":              {"10.0.0.0/16,ro,rw"},
		`path "runs", expected an absolute`: {"10.0.0.1,path=runs"},
		`path "", expected an absolute`:     {"10.0.0.1,path="},
		`without ".."`:                      {"10.0.0.1,path=/runs/../other"},
		"without control characters":        {"10.0.0.1,path=/a\x00b"},
		"expected UTF-8":                    {"10.0.0.1,path=/\xff"},
		"no white space at the end":         {"10.0.0.1,path=/runs /"},
		"2 paths":                           {"10.0.0.1,path=/a,path=/b"},
		"4111 bytes, expected at most 4096": {"10.0.0.1,path=/" + strings.Repeat("a", MaxRuleLength)},
		"canonical form has 4097 bytes":     {"1::2:3:4:5:6:7,path=/" + strings.Repeat("a", MaxRuleLength-21)},
		"4097 export rules":                 make([]string, MaxRuleCount+1),
		"already has a rule":                {"10.0.0.1", "10.0.0.1/32,ro"},
	} {
		_, err := ParseRules(texts)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestCanonicalFormHasTheSameMeaning(t *testing.T) {
	for text, expected := range map[string]string{
		"10.0.0.1/32, rw ,path=/":                          "10.0.0.1",
		"10.0.0.0/8,path=//run_1/./a b/,no_root_squash,ro": "10.0.0.0/8,ro,no-root-squash,path=/run_1/a b",
		"FE80::/10,linux-sync,insecure":                    "fe80::/10,insecure,linux-sync",
	} {
		rule, err := ParseRule(text)
		require.NoError(t, err)
		require.Equal(t, expected, rule.String())
		reparsed, err := ParseRule(expected)
		require.NoError(t, err)
		require.Equal(t, rule, reparsed)
	}
}
