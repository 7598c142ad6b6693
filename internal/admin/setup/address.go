package setup

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

// automaticHost in a listening address stands for the address that faces the metadata server.
const automaticHost = "auto"

// ResolveListenAddress replaces the host "auto" with the local address from which
// this host reaches the first of mdsAddresses that has a route. It sends no packet.
func ResolveListenAddress(address string, mdsAddresses []string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	if host != automaticHost {
		return address, nil
	}
	var failures []error
	for _, mdsAddress := range mdsAddresses {
		route, err := net.Dial("udp", mdsAddress)
		if err == nil {
			return net.JoinHostPort(route.LocalAddr().(*net.UDPAddr).IP.String(), port), route.Close()
		}
		failures = append(failures, err)
	}
	return "", fmt.Errorf("resolve %s: %w", address, errors.Join(failures...))
}

// HasOverlappingPorts reports whether two listening addresses share a port if each takes portCount consecutive ones.
func HasOverlappingPorts(first, second string, portCount int) bool {
	firstHost, firstPort := parseListenAddress(first)
	secondHost, secondPort := parseListenAddress(second)
	sharesHost := firstHost == secondHost || firstHost == "" || secondHost == ""
	return sharesHost && firstPort != 0 && secondPort != 0 && max(firstPort-secondPort, secondPort-firstPort) < portCount
}

// parseListenAddress returns an empty host for a wildcard, and port 0 for an invalid address.
func parseListenAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	port, _ = strconv.Atoi(portText)
	return host, port
}

// IsLocalAddress reports whether the host of the HOST:PORT address is this host.
func IsLocalAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	resolved, err := net.LookupIP(host)
	if err != nil {
		return false
	}
	// Binding is no test, because hosts with a floating address may bind any address.
	interfaceAddresses, _ := net.InterfaceAddrs()
	for _, interfaceAddress := range interfaceAddresses {
		for _, candidate := range resolved {
			if network, isIP := interfaceAddress.(*net.IPNet); isIP && network.IP.Equal(candidate) {
				return true
			}
		}
	}
	return false
}

// OffsetPort adds offset to the port of a HOST:PORT address. An empty address and port 0 stay as they are.
func OffsetPort(address string, offset int) (string, error) {
	if address == "" {
		return "", nil
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return address, err
	}
	return joinHostPort(host, int(port)+offset), nil
}

func joinHostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// hostNamePattern requires a letter, so that a mistyped IPv4 address is no name.
var hostNamePattern = regexp.MustCompile(`^[\w.-]*[[:alpha:]][\w.-]*$`)

// IsHost reports whether text is a host name or a specific IP address. It resolves
// nothing, because a configuration can be written before its hosts exist.
func IsHost(text string) bool {
	if address, err := netip.ParseAddr(text); err == nil {
		return !address.IsUnspecified()
	}
	return hostNamePattern.MatchString(text)
}

// GetHost returns the host of a HOST:PORT address, and the empty string for any other text.
func GetHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
