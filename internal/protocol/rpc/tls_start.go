package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Constants of RFC 9289 sections 4.1 and 7. The probe is a NULL call with an empty AUTH_TLS credential.
const (
	authTLS       = 7
	startTLSToken = "STARTTLS"
	tlsProtocol   = "sunrpc"

	probeSize          = recordMarkSize + 10*4
	probeProgramOffset = recordMarkSize + 3*4
	maxProbeReplySize  = 512
)

// ErrTLSRefused means that the server has answered, but offers no TLS or has a certificate that the client does not trust.
var ErrTLSRefused = errors.New("rpc: no TLS session with this server")

// Peeker is a transport other than a socket that can show its input without consuming it.
type Peeker interface {
	// PeekInput calls isSufficient with the unread input, and again after each arrival, until it returns true.
	PeekInput(isSufficient func(input []byte) bool) error
}

func appendWords(data []byte, words ...uint32) []byte {
	for _, word := range words {
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return data
}

func makeRecord(body []byte) []byte {
	return append(appendWords(nil, lastFragmentFlag|uint32(len(body))), body...)
}

func encodeProbe(xid, program, version uint32) []byte {
	return makeRecord(appendWords(nil, xid, messageTypeCall, protocolVersion, program, version, procedureNull, authTLS, 0, uint32(AuthNone), 0))
}

// isProbePrefix reports whether input, which has at most probeSize bytes, is the start of a probe.
func isProbePrefix(input []byte) bool {
	var padded [probeSize]byte
	copy(padded[:], input)
	getWord := func(offset int) uint32 { return binary.BigEndian.Uint32(padded[offset:]) }
	return bytes.HasPrefix(encodeProbe(getWord(recordMarkSize), getWord(probeProgramOffset), getWord(probeProgramOffset+4)), input)
}

// StartsWithTLSProbe waits for the first call on an accepted transport, and consumes no input.
// It closes transport if ctx ends first. After a failure it returns false, and the next read fails too.
func StartsWithTLSProbe(ctx context.Context, transport net.Conn) (isProbe bool) {
	defer context.AfterFunc(ctx, func() { transport.Close() })()
	isSufficient := func(input []byte) bool {
		isPrefix := isProbePrefix(input[:min(len(input), probeSize)])
		isProbe = isPrefix && len(input) >= probeSize
		return isProbe || !isPrefix
	}
	if peeker, isPeeker := transport.(Peeker); isPeeker {
		return peeker.PeekInput(isSufficient) == nil && isProbe
	}
	socket := getSocket(transport)
	return socket != nil && socket.Read(func(descriptor uintptr) bool {
		var input [probeSize]byte
		// The socket never blocks, so no signal interrupts the call.
		length, _, err := unix.Recvfrom(int(descriptor), input[:], unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN) && (length <= 0 || isSufficient(input[:length]))
	}) == nil && isProbe
}

// AcceptTLS answers the probe that StartsWithTLSProbe has found, and performs the handshake. It closes transport after a failure.
func AcceptTLS(ctx context.Context, transport net.Conn, config *tls.Config) (*TLSConn, error) {
	return establishTLS(ctx, transport, config, tls.Server, func() error {
		var probe [probeSize]byte
		if _, err := io.ReadFull(transport, probe[:]); err != nil {
			return err
		}
		xid := binary.BigEndian.Uint32(probe[recordMarkSize:])
		reply := appendWords(nil, xid, messageTypeReply, replyAccepted, uint32(AuthNone), uint32(len(startTLSToken)))
		_, err := transport.Write(makeRecord(appendWords(append(reply, startTLSToken...), uint32(acceptSuccess))))
		return err
	})
}

// StartTLS sends the probe for a program on a new transport, and performs the handshake.
// It never continues in clear text, and closes transport after a failure.
func StartTLS(ctx context.Context, transport net.Conn, config *tls.Config, program, version uint32) (*TLSConn, error) {
	encrypted, err := establishTLS(ctx, transport, config, tls.Client, func() error {
		if _, err := transport.Write(encodeProbe(1, program, version)); err != nil {
			return err
		}
		return readProbeReply(transport)
	})
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		err = fmt.Errorf("%w: %w", ErrTLSRefused, err)
	}
	if err == nil && encrypted.GetState().NegotiatedProtocol != tlsProtocol {
		transport.Close()
		return nil, fmt.Errorf("%w: it has not selected the ALPN protocol %q", ErrTLSRefused, tlsProtocol)
	}
	return encrypted, err
}

func readProbeReply(transport net.Conn) error {
	var mark uint32
	if err := binary.Read(transport, binary.BigEndian, &mark); err != nil {
		return err
	}
	length := mark ^ lastFragmentFlag
	if length < messagePrefixSize || length > maxProbeReplySize {
		return fmt.Errorf("%w: record mark %#x in the reply to the AUTH_TLS probe", ErrMalformed, mark)
	}
	reply := make([]byte, length)
	if _, err := io.ReadFull(transport, reply); err != nil {
		return err
	}
	if decoder := xdr.NewDecoder(reply[messagePrefixSize:]); decodeWord(decoder) == replyAccepted {
		if flavor, body := decodeAuth(decoder); flavor == AuthNone && string(body) == startTLSToken {
			return nil
		}
	}
	return fmt.Errorf("%w: it does not support RFC 9289", ErrTLSRefused)
}

func establishTLS(
	ctx context.Context, transport net.Conn, config *tls.Config, newSession func(net.Conn, *tls.Config) *tls.Conn, exchangeProbe func() error,
) (*TLSConn, error) {
	config = config.Clone()
	config.MinVersion, config.NextProtos, config.DynamicRecordSizingDisabled = tls.VersionTLS13, []string{tlsProtocol}, true
	c := &TLSConn{Conn: transport, records: recordTransport{Conn: transport}}
	c.session = newSession(&c.records, config)
	stop := context.AfterFunc(ctx, func() { transport.Close() })
	err := exchangeProbe()
	if err == nil {
		err = c.session.HandshakeContext(context.WithoutCancel(ctx))
	}
	if !stop() || err != nil {
		transport.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", transport.RemoteAddr(), cmp.Or(ctx.Err(), err))
	}
	return c, nil
}
