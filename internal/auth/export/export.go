// Package export decides what an NFS client may do, from its network address.
package export

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Errors of FindAccess.
var (
	ErrUnlisted     = errors.New("no export rule admits the client")
	ErrUnprivileged = errors.New("the client has no privileged port, and its export rule lacks the option insecure")
)

// Access is what a rule grants. The zero value is read-write with root squash.
type Access struct {
	IsReadOnly bool
	// TrustsRoot disables root squash.
	TrustsRoot bool
	// DeclaresLinuxSync is the operator's statement that every Linux NFS mount of these hosts has the option sync.
	DeclaresLinuxSync bool
}

// Rule grants Access to the clients in one network.
type Rule struct {
	Network netip.Prefix
	Access
	// IsInsecure admits connections that an ordinary user of the client may have
	// opened. Such a user can state any user ID.
	IsInsecure bool
}

// Rules holds at most one Rule for each network. A client that matches none is refused.
type Rules []Rule

// GetDefaultRules returns the rules that admit only loopback clients, with root squash.
func GetDefaultRules() Rules {
	return Rules{{Network: netip.MustParsePrefix("127.0.0.0/8")}, {Network: netip.MustParsePrefix("::1/128")}}
}

// ParseRules parses rules of the form NETWORK[,OPTION...].
func ParseRules(texts []string) (Rules, error) {
	var rules Rules
	for _, text := range texts {
		rule, err := parseRule(text)
		if err != nil {
			return nil, fmt.Errorf("export rule %q: %w", text, err)
		}
		if slices.ContainsFunc(rules, func(other Rule) bool { return other.Network == rule.Network }) {
			return nil, fmt.Errorf("export rule %q: network %s already has a rule", text, rule.Network)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseRule(text string) (rule Rule, err error) {
	fields := strings.Split(text, ",")
	if rule.Network, err = parseNetwork(strings.TrimSpace(fields[0])); err != nil {
		return Rule{}, err
	}
	isReadWrite := false
	for _, option := range fields[1:] {
		// The underscores are the spelling of exports(5).
		switch strings.ReplaceAll(strings.TrimSpace(option), "_", "-") {
		case "rw":
			isReadWrite = true
		case "ro":
			rule.IsReadOnly = true
		case "no-root-squash":
			rule.TrustsRoot = true
		case "insecure":
			rule.IsInsecure = true
		case "linux-sync":
			rule.DeclaresLinuxSync = true
		default:
			return Rule{}, fmt.Errorf("option %q, expected rw, ro, no-root-squash, insecure or linux-sync", option)
		}
	}
	if isReadWrite && rule.IsReadOnly {
		return Rule{}, fmt.Errorf("options ro and rw both apply to %s, expected one", rule.Network)
	}
	return rule, nil
}

func parseNetwork(text string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		network, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	switch {
	case err != nil || network.Addr().Is4In6():
		return netip.Prefix{}, fmt.Errorf("network %q, expected an address such as 192.0.2.7 or a network such as 192.0.2.0/24", text)
	case network != network.Masked():
		return netip.Prefix{}, fmt.Errorf("network %s has host bits, expected %s or %s", network, network.Masked(), network.Addr())
	}
	return network, nil
}

// FindAccess applies the rule with the longest prefix that contains client.
// isPrivileged means that no ordinary user can have opened the connection.
func (r Rules) FindAccess(client net.Addr, isPrivileged bool) (Access, error) {
	tcpAddress, isTCP := client.(*net.TCPAddr)
	if !isTCP {
		return Access{}, ErrUnlisted
	}
	host := tcpAddress.AddrPort().Addr().Unmap().WithZone("")
	var best *Rule
	for index, rule := range r {
		if rule.Network.Contains(host) && (best == nil || rule.Network.Bits() > best.Network.Bits()) {
			best = &r[index]
		}
	}
	switch {
	case best == nil:
		return Access{}, ErrUnlisted
	case !isPrivileged && !best.IsInsecure:
		return Access{}, ErrUnprivileged
	}
	return best.Access, nil
}
