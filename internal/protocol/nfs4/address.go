package nfs4

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// NetworkAddress is a network identifier with a universal address (RFC 5665).
type NetworkAddress struct {
	NetworkID        string
	UniversalAddress string
}

// CodeXDR implements xdr.Value.
func (v *NetworkAddress) CodeXDR(c *xdr.Codec) {
	xdr.String(c, &v.NetworkID, MaxOpaqueLength)
	xdr.String(c, &v.UniversalAddress, MaxOpaqueLength)
}

// NewNetworkAddress returns the TCP address for endpoint.
func NewNetworkAddress(endpoint netip.AddrPort) NetworkAddress {
	host, networkID := endpoint.Addr().Unmap(), "tcp"
	if host.Is6() {
		networkID = "tcp6"
	}
	return NetworkAddress{
		NetworkID:        networkID,
		UniversalAddress: fmt.Sprintf("%s.%d.%d", host, endpoint.Port()>>8, endpoint.Port()&0xff),
	}
}

// ParseEndpoint returns the IP address and port of a TCP address.
func (v NetworkAddress) ParseEndpoint() (netip.AddrPort, error) {
	if v.NetworkID != "tcp" && v.NetworkID != "tcp6" {
		return netip.AddrPort{}, fmt.Errorf("network ID %q is neither tcp nor tcp6", v.NetworkID)
	}
	parts := strings.Split(v.UniversalAddress, ".")
	hostPartCount := len(parts) - 2
	if hostPartCount < 1 {
		return netip.AddrPort{}, fmt.Errorf("universal address %q has no port", v.UniversalAddress)
	}
	host, hostErr := netip.ParseAddr(strings.Join(parts[:hostPartCount], "."))
	high, highErr := strconv.ParseUint(parts[hostPartCount], 10, 8)
	low, lowErr := strconv.ParseUint(parts[hostPartCount+1], 10, 8)
	if err := errors.Join(hostErr, highErr, lowErr); err != nil {
		return netip.AddrPort{}, fmt.Errorf("universal address %q: %w", v.UniversalAddress, err)
	}
	return netip.AddrPortFrom(host, uint16(high<<8|low)), nil
}
