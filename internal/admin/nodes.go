package admin

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/nodename"
)

// Nodes is a subset of the nodes in a Status.
type Nodes struct {
	Members     []Member
	DataServers []DataServer
	// Witnesses are the dedicated ones.
	Witnesses []Witness
}

// HasName reports whether name is that of the server, or of its host: a disk is named HOST:DIRECTORY.
func (s DataServer) HasName(name string) bool {
	return s.Name == name || strings.HasPrefix(s.Name, name+":/")
}

// SelectDataServers returns the named data server, or all disks of the named host.
func (s Status) SelectDataServers(name string) ([]DataServer, error) {
	selected := slices.DeleteFunc(slices.Clone(s.DataServers), func(server DataServer) bool { return !server.HasName(name) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("%w: unknown data server %q", ErrNotFound, name)
	}
	return selected, nil
}

// selectableNode is a member, a data server or a dedicated witness during SelectNodes.
type selectableNode struct {
	addresses []netip.Addr
	// hostNames also select the nodes of the other kind on the same host, and ownName does not.
	hostNames  []string
	ownName    string
	isMember   bool
	isSelected bool
}

// SelectNodes returns the nodes that stop together with the named ones. A name is that of a data server,
// a member, a host or a failure domain, or else an IP address or a member ID. A host that runs
// both a member and a data server can have a different name for each, so either selects both.
func (s Status) SelectNodes(ctx context.Context, names []string) (Nodes, error) {
	var nodes []*selectableNode
	for _, member := range s.Members {
		nodes = append(nodes, &selectableNode{
			addresses: resolveHosts(ctx, member.NFSAddress, member.AdminAddress),
			hostNames: []string{member.Name}, ownName: strconv.FormatUint(member.ID, 10), isMember: true,
		})
	}
	for _, server := range s.DataServers {
		hostName, _, _ := strings.Cut(server.Name, ":/")
		nodes = append(nodes, &selectableNode{
			addresses: resolveHosts(ctx, server.NFSAddress, server.ControlAddress),
			hostNames: []string{hostName, server.FailureDomain}, ownName: server.Name,
		})
	}
	witnesses := slices.DeleteFunc(slices.Clone(s.Witnesses), func(witness Witness) bool { return !witness.IsDedicated })
	for _, witness := range witnesses {
		nodes = append(nodes, &selectableNode{addresses: resolveHosts(ctx, witness.ControlAddress), hostNames: []string{witness.Name, witness.FailureDomain}})
	}
	for _, name := range names {
		if name == "" || !selectByName(nodes, name) && !selectByName(nodes, s.getDomainSpelling(name)) {
			return Nodes{}, fmt.Errorf("%w: %q is no data server, member, host or failure domain in mirrorfs status", ErrNotFound, name)
		}
	}
	var selected Nodes
	for index, node := range nodes {
		switch {
		case !node.isSelected:
		case node.isMember:
			selected.Members = append(selected.Members, s.Members[index])
		case index >= len(s.Members)+len(s.DataServers):
			selected.Witnesses = append(selected.Witnesses, witnesses[index-len(s.Members)-len(s.DataServers)])
		default:
			selected.DataServers = append(selected.DataServers, s.DataServers[index-len(s.Members)])
		}
	}
	return selected, nil
}

// getDomainSpelling returns the cluster's spelling of the failure domain name, or else name.
func (s Status) getDomainSpelling(name string) string {
	key := nodename.GetKey(name)
	for _, server := range s.DataServers {
		if server.FailureDomain != "" && nodename.GetKey(server.FailureDomain) == key {
			return server.FailureDomain
		}
	}
	return name
}

func selectByName(nodes []*selectableNode, name string) (found bool) {
	address, _ := netip.ParseAddr(name) // No node has the zero address.
	for _, node := range nodes {
		isHost := slices.Contains(node.hostNames, name)
		if !isHost && node.ownName != name && !slices.Contains(node.addresses, address) {
			continue
		}
		found = true
		node.isSelected = true
		for _, other := range nodes {
			if isHost && other.isMember != node.isMember && other.sharesHost(node) {
				other.isSelected = true
			}
		}
	}
	return found
}

// sharesHost ignores loopback addresses, because the nodes of a local cluster stop separately.
func (n *selectableNode) sharesHost(other *selectableNode) bool {
	return slices.ContainsFunc(n.addresses, func(address netip.Addr) bool {
		return !address.IsLoopback() && slices.Contains(other.addresses, address)
	})
}

// resolveHosts returns the IP addresses of HOST:PORT addresses, without those of unknown host names.
func resolveHosts(ctx context.Context, addresses ...string) []netip.Addr {
	var result []netip.Addr
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		resolved, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		for _, ip := range resolved {
			result = append(result, ip.Unmap())
		}
	}
	return result
}
