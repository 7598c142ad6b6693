package privilege

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// tcpEstablished is TCP_ESTABLISHED of the kernel's TCP states.
const tcpEstablished = 1

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are big-endian.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// socketQuery is a netlink message with a struct inet_diag_req_v2.
type socketQuery struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// socketReply is a netlink message with a struct inet_diag_msg.
type socketReply struct {
	Header              unix.NlMsghdr
	Family, State, _, _ uint8
	ID                  socketID
	_                   [3]uint32
	UID, Inode          uint32
}

// findSocketOwner returns the user who has opened the connection from source to
// destination, if its socket is on this host and still open.
func findSocketOwner(source, destination netip.AddrPort) (uid uint32, found bool, err error) {
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: math.MaxUint64}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if source.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], destination.Port())
	copy(query.ID.Source[:], source.Addr().Unmap().AsSlice())
	copy(query.ID.Destination[:], destination.Addr().Unmap().AsSlice())

	reply, err := sendSocketQuery(&query)
	if errors.Is(err, unix.ENOENT) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, fmt.Errorf("find the owner of socket %s by sock_diag: %w", source, err)
	}
	// The kernel reports user 0 for a closed socket, and a listener on source if no connection matches.
	return reply.UID, reply.State == tcpEstablished && reply.Inode != 0, nil
}

func sendSocketQuery(query *socketQuery) (reply socketReply, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, err
	}
	defer unix.Close(descriptor)
	request, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return reply, err
	}
	if err := unix.Sendto(descriptor, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return reply, err
	}
	// The kernel queues its reply before sendto returns. The attributes after socketReply are cut off.
	buffer := make([]byte, binary.Size(reply))
	if _, _, err := unix.Recvfrom(descriptor, buffer, unix.MSG_DONTWAIT); err != nil {
		return reply, err
	}
	if _, err = binary.Decode(buffer, binary.NativeEndian, &reply); err == nil && reply.Header.Type == unix.NLMSG_ERROR {
		err = unix.Errno(-int32(binary.NativeEndian.Uint32(buffer[unix.SizeofNlMsghdr:])))
	}
	return reply, err
}
