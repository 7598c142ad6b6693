package operator

import (
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func (b *Backend) listRelayedHosts() (hosts []admin.RelayedHost) {
	for _, client := range b.Sessions.ListClients() {
		if client.DataPath != clientstate.PathDirect {
			hosts = append(hosts, admin.RelayedHost{
				Name: client.Name, Address: client.Host.String(), NeedsNewMount: client.DataPath.IsWithdrawn(), LacksSync: client.DataPath == clientstate.PathLacksSync,
			})
		}
	}
	slices.SortFunc(hosts, func(first, second admin.RelayedHost) int { return strings.Compare(first.Name, second.Name) })
	return hosts
}
