package exporttable

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func loadTable(t *testing.T, leader *metastore.Leader, configured ...string) (*Table, object.Epoch) {
	rules, err := export.ParseRules(configured)
	require.NoError(t, err)
	table, epoch, err := Load(leader, rules)
	require.NoError(t, err)
	return table, epoch
}

func openLeader(t *testing.T) *metastore.Leader {
	_, leader := metastoretest.OpenLeaderWithConfig(t, metastore.Config{Directory: t.TempDir()})
	return leader
}

// effects are those of a change on a client at 10.1.0.1.
type effects struct{ isClosed, isRevoked, areHandlesExpired bool }

type observedClient struct {
	net.Conn
	effects
}

func (c *observedClient) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 1, 0, 1)} }

func (c *observedClient) Close() error {
	c.isClosed = true
	return nil
}

// applyCommand takes "add RULE" or "remove NETWORK".
func (c *observedClient) applyCommand(table *Table, command string) error {
	revoker := Revoker{
		RevokeHosts: func(matches ClientFilter) int {
			c.isRevoked = matches(netip.MustParseAddr("::ffff:10.1.0.1"), hostcert.NoCertificate)
			return 0
		},
		ExpireReadHandles: func() { c.areHandlesExpired = true },
	}
	verb, text, _ := strings.Cut(command, " ")
	rule, err := export.ParseRule(text)
	if err == nil && verb == "add" {
		_, err = table.AddRule(rule, revoker)
	} else if err == nil {
		_, err = table.RemoveRule(rule.Network, revoker)
	}
	return err
}

func TestChangeRevokesOnlyWhatItForbids(t *testing.T) {
	closed, all := effects{isClosed: true}, effects{true, true, true}
	for _, test := range []struct {
		configured, command string
		expected            effects
	}{
		{"10.0.0.0/8", "add 10.0.0.0/8", effects{}},
		{"10.0.0.0/8", "add 192.0.2.1,path=/a", effects{}},
		{"10.0.0.0/8", "add 10.2.0.0/16,ro", effects{}},
		{"10.0.0.0/8", "add 10.0.0.0/8,no-root-squash,linux-sync", closed},
		{"10.0.0.0/8,path=/a/b", "add 10.1.0.1,path=/a", closed},
		{"192.0.2.1", "add 10.1.0.1", closed},
		{"10.0.0.0/8", "add 10.1.0.1,ro", effects{isClosed: true, isRevoked: true}},
		{"10.0.0.0/8,insecure", "add 10.0.0.0/8", effects{areHandlesExpired: true}},
		{"10.0.0.0/8 10.1.0.1", "remove 10.0.0.0/8", effects{areHandlesExpired: true}},
		{"10.0.0.0/8 10.1.0.1", "remove 10.1.0.1", effects{}},
		{"10.0.0.0/8", "remove 10.0.0.0/8", all},
		{"10.0.0.0/8", "add 10.1.0.1,tls", all},
		{"10.0.0.0/8,no-root-squash", "add 10.1.0.1", all},
		{"10.0.0.0/8", "add 10.1.0.1,path=/a", all},
		{"10.0.0.0/8,path=/ab", "add 10.1.0.1,path=/a", all},
	} {
		t.Run(test.configured+" "+test.command, func(t *testing.T) {
			leader, client := openLeader(t), new(observedClient)
			table, firstEpoch := loadTable(t, leader, strings.Fields(test.configured)...)
			_, release, _ := table.AdmitConnection(client, true, hostcert.NoCertificate)
			defer release()
			require.NoError(t, client.applyCommand(table, test.command))
			require.Equal(t, test.expected, client.effects)
			_, secondEpoch := loadTable(t, leader, strings.Fields(test.configured)...)
			require.Equal(t, test.expected.areHandlesExpired, secondEpoch > firstEpoch, "the expiry must outlast the term")
		})
	}
}

func TestStoredChangesOverrideEveryConfiguration(t *testing.T) {
	leader, client := openLeader(t), new(observedClient)
	table, _ := loadTable(t, leader, "10.0.0.1", "10.0.0.2", "10.0.0.9")
	for _, command := range []string{"remove 10.0.0.1", "add 10.0.0.2,ro", "add 10.0.0.3", "add 10.0.0.4", "remove 10.0.0.4"} {
		require.NoError(t, client.applyCommand(table, command))
	}
	require.ErrorIs(t, client.applyCommand(table, "remove 10.0.0.4"), ErrNoRule)
	table, _ = loadTable(t, leader, "10.0.0.1", "10.0.0.2", "10.0.0.4,insecure")
	var entries []string
	for _, entry := range table.ListEntries() {
		entries = append(entries, entry.String()+" "+string(entry.Source))
	}
	require.Equal(t, []string{"10.0.0.1 overridden", "10.0.0.2,ro cluster", "10.0.0.2 overridden", "10.0.0.3 cluster", "10.0.0.4,insecure configuration"}, entries)
	require.Equal(t, "[10.0.0.2,ro 10.0.0.3 10.0.0.4,insecure]", fmt.Sprint(table.rules))
}

func TestFullTableRefusesOnlyNewNetworks(t *testing.T) {
	table, _ := loadTable(t, openLeader(t))
	client := new(observedClient)
	for address := netip.MustParseAddr("10.0.0.0"); len(table.overrideByNetwork) < export.MaxRuleCount; address = address.Next() {
		network := netip.PrefixFrom(address, 32)
		table.overrideByNetwork[network] = override{rule: export.Rule{Network: network}}
	}
	require.ErrorIs(t, client.applyCommand(table, "add 192.0.2.1"), ErrFull)
	for _, command := range []string{"add 10.0.0.1,ro", "remove 10.0.0.1", "add 192.0.2.1"} {
		require.NoError(t, client.applyCommand(table, command))
	}
}

func TestNextTermRevokesOnlyHostsThatHaveLostARight(t *testing.T) {
	leader := openLeader(t)
	for _, step := range []struct {
		configured string
		isRevoked  bool
	}{
		{"10.0.0.0/8", false},
		{"10.0.0.0/8 10.2.0.0/16,ro", false},
		{"10.0.0.0/8,path=/a", true},
		{"10.0.0.0/8,path=/a", false},
		{"10.1.0.1,no-root-squash", false},
		{"10.0.0.0/8", true},
		{"192.0.2.1", true},
	} {
		loadTable(t, leader, strings.Fields(step.configured)...) // This term ends before its revocations.
		table, _ := loadTable(t, leader, strings.Fields(step.configured)...)
		table.RevokeFormerRights(Revoker{HasClient: func(ClientFilter) bool { return false }, RevokeHosts: func(matches ClientFilter) int {
			require.Equal(t, step.isRevoked, matches(netip.MustParseAddr("10.1.0.1"), hostcert.NoCertificate), step.configured)
			return 0
		}}, nil)
	}
}

func TestUnknownFormerRulesRevokeOnlyConfiguredPaths(t *testing.T) {
	leader := openLeader(t)
	stored, err := export.ParseRule("10.0.0.3,path=/a")
	require.NoError(t, err)
	var batch metastore.Batch
	records.SetValue(&batch, makeExportsKey(), &exportsRecord{changeEpoch: 1})
	records.SetValue(&batch, makeRuleKey(records.PrefixExportRule, stored.Network), &override{rule: stored})
	leader.Submit(&batch)
	table, _ := loadTable(t, leader, "10.0.0.1,ro", "10.0.0.2,path=/a")
	for host, expected := range map[string]bool{"10.0.0.1": false, "10.0.0.2": true, "10.0.0.3": false} {
		require.Equal(t, expected, table.hasLostRight(netip.MustParseAddr(host), hostcert.NoCertificate), host)
	}
}
