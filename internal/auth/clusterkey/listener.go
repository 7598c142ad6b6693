package clusterkey

import (
	"errors"
	"net"
)

var errSecretRetired = errors.New("the connection may have authenticated with a retired cluster key")

// GuardListener returns a listener whose connections fail once the Key retires a secret that it
// accepted at their start. Their peers must then authenticate again. A nil listener stays nil.
func (k Key) GuardListener(listener net.Listener) net.Listener {
	if listener == nil {
		return nil
	}
	return guardedListener{Listener: listener, key: k}
}

type guardedListener struct {
	net.Listener
	key Key
}

func (l guardedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guardedConnection{Conn: connection, key: l.key, retiredCount: l.key.GetRing().retiredCount}, nil
}

type guardedConnection struct {
	net.Conn
	key          Key
	retiredCount int
}

func (c *guardedConnection) isRetired() bool { return c.key.GetRing().retiredCount != c.retiredCount }

func (c *guardedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isRetired() {
		return 0, errSecretRetired
	}
	return count, err
}

func (c *guardedConnection) Write(data []byte) (int, error) {
	if c.isRetired() {
		return 0, errSecretRetired
	}
	return c.Conn.Write(data)
}
