package metastore

import (
	"encoding/binary"
	"time"
)

// A port that drops only large packets passes heartbeats, so its member would keep leading while its clients hang.
// Each link therefore also carries padding that fills a jumbo frame. If that is lost, the link stalls.
const (
	paddingBytes    = 10 << 10
	paddingInterval = time.Second
)

// sendPadding sends a message length of zero, followed by paddingBytes.
func (c *wireConnection) sendPadding() error {
	return c.sendValue(make([]byte, binary.Size(uint32(0))+paddingBytes))
}

// receiveLength skips padding, and returns the length of the next message.
func (c *wireConnection) receiveLength() (length uint32, err error) {
	for err == nil && length == 0 {
		if err = c.receiveValue(&length); err == nil && length == 0 {
			_, err = c.reader.Discard(paddingBytes)
		}
	}
	return length, err
}
