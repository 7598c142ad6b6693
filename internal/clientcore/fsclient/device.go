package fsclient

import (
	"context"
	"fmt"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// maxDeviceCount bounds the cache: every restart of a data server adds a device.
	maxDeviceCount = 4096
	// maxLayoutReplySize bounds an encoded layout or device address, in bytes.
	maxLayoutReplySize = 4096
)

// deviceCache maps device IDs to host:port. The address of a device never changes.
type deviceCache struct {
	mutex       sync.RWMutex
	addressByID map[nfs4.DeviceID]string
}

func (d *deviceCache) find(id nfs4.DeviceID) string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.addressByID[id]
}

func (d *deviceCache) add(id nfs4.DeviceID, address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.addressByID == nil || len(d.addressByID) == maxDeviceCount {
		d.addressByID = make(map[nfs4.DeviceID]string)
	}
	d.addressByID[id] = address
}

// fetchDevices adds the devices that are missing from the cache, in one request.
func (c *Client) fetchDevices(ctx context.Context, ids []nfs4.DeviceID) error {
	resultByID := make(map[nfs4.DeviceID]*nfs4.GetDeviceInfoResult)
	for _, id := range ids {
		if c.devices.find(id) == "" {
			resultByID[id] = new(nfs4.GetDeviceInfoResult)
		}
	}
	if len(resultByID) == 0 {
		return nil
	}
	err := c.session.Send(ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
		for id, result := range resultByID {
			compound.Add(&nfs4.GetDeviceInfoArgs{DeviceID: id, LayoutType: nfs4.LayoutTypeFlexFiles, MaxCount: maxLayoutReplySize}, result)
		}
	}})
	if err != nil {
		return err
	}
	for id, result := range resultByID {
		if len(result.Address.Addresses) == 0 {
			return fmt.Errorf("device %x has no address", id)
		}
		endpoint, err := result.Address.Addresses[0].ParseEndpoint()
		if err != nil {
			return fmt.Errorf("device %x: %w", id, err)
		}
		c.devices.add(id, endpoint.String())
	}
	return nil
}
