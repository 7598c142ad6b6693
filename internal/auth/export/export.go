// Package export decides what an NFS client may do, from its network address.
package export

import (
	"errors"
	"net"
	"net/netip"
	"strings"
)

// Errors of FindAccess.
var (
	ErrUnlisted     = errors.New("no export rule admits the client")
	ErrUnprivileged = errors.New("the client has no privileged port, and its export rule lacks the option insecure")
	ErrUnencrypted  = errors.New("the client has no host certificate, and its export rule has the option tls")
)

// Access is what a rule grants. The zero value is read-write with root squash.
type Access struct {
	IsReadOnly bool
	// TrustsRoot disables root squash.
	TrustsRoot bool
	// DeclaresLinuxSync is the operator's statement that every Linux NFS mount of these hosts has the option sync.
	DeclaresLinuxSync bool
	// Path is the clean absolute path of the directory to which the hosts are confined, or empty for the whole store.
	Path string
}

// Includes reports whether a permits all that other permits.
func (a Access) Includes(other Access) bool {
	return (!a.IsReadOnly || other.IsReadOnly) && a.IncludesReads(other)
}

// IncludesReads reports whether a permits every read that other permits.
func (a Access) IncludesReads(other Access) bool {
	return (a.TrustsRoot || !other.TrustsRoot) && strings.HasPrefix(other.Path+"/", a.Path+"/")
}

// Rule grants Access to the clients in one network.
type Rule struct {
	Network netip.Prefix
	Access
	// IsInsecure admits connections that an ordinary user of the client may have
	// opened. Such a user can state any user ID.
	IsInsecure bool
	// RequiresTLS admits only connections with a host certificate.
	RequiresTLS bool
}

// Connection describes how a client has connected.
type Connection struct {
	Address net.Addr
	// IsPrivileged means that no ordinary user can have opened the connection.
	IsPrivileged bool
	// IsEncrypted means that it uses mutual TLS.
	IsEncrypted bool
}

// Rules holds at most one Rule for each network. A client that matches none is refused.
type Rules []Rule

// GetDefaultRules returns the rules that admit only loopback clients, with root squash.
func GetDefaultRules() Rules {
	return Rules{{Network: netip.MustParsePrefix("127.0.0.0/8")}, {Network: netip.MustParsePrefix("::1/128")}}
}

// Find returns the rule with the longest prefix that contains all of network, or nil.
func (r Rules) Find(network netip.Prefix) (best *Rule) {
	for index := range r {
		candidate := r[index].Network
		if candidate.Bits() <= network.Bits() && candidate.Contains(network.Addr()) && (best == nil || candidate.Bits() > best.Network.Bits()) {
			best = &r[index]
		}
	}
	return best
}

// FindForHost returns the rule that applies to host, or nil.
func (r Rules) FindForHost(host netip.Addr) *Rule {
	host = host.Unmap()
	return r.Find(netip.PrefixFrom(host, host.BitLen()))
}

// FindAccess applies the rule of client.
func (r Rules) FindAccess(client Connection) (Access, error) {
	tcpAddress, isTCP := client.Address.(*net.TCPAddr)
	if !isTCP {
		return Access{}, ErrUnlisted
	}
	switch rule := r.FindForHost(tcpAddress.AddrPort().Addr()); {
	case rule == nil:
		return Access{}, ErrUnlisted
	case !client.IsPrivileged && !rule.IsInsecure:
		return Access{}, ErrUnprivileged
	case rule.RequiresTLS && !client.IsEncrypted:
		return Access{}, ErrUnencrypted
	default:
		access := rule.Access
		// Linux sends clear text to data servers, even for a mount with TLS, so such a host must be relayed.
		access.DeclaresLinuxSync = access.DeclaresLinuxSync && !client.IsEncrypted
		return access, nil
	}
}
