package operator

import (
	"cmp"
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/accounting"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// maxListedLockCount limits admin.Usage.Locks.
const maxListedLockCount = 200

// GetUsage implements admin.Backend.
func (b *Backend) GetUsage(ctx context.Context) (admin.Usage, error) {
	sample := b.Usage.TakeSample()
	owners := rankOwners(sample)
	usage := admin.Usage{
		Clients: b.listClients(sample, owners), Users: listUsers(sample, owners), Locks: b.listLocks(),
		Unattributed: describeLoad(&sample.Unattributed), MissingServerCount: sample.MissingServerCount,
	}
	for _, client := range usage.Clients {
		usage.LockCount += client.LockCount
	}
	return usage, b.finishCall(ctx, nil)
}

// GetUserLoads implements admin.Backend.
func (b *Backend) GetUserLoads(ctx context.Context) (admin.Usage, error) {
	sample := b.Usage.TakeSample()
	return admin.Usage{Users: listUsers(sample, rankOwners(sample))}, b.finishCall(ctx, nil)
}

// rankOwners returns the busiest owner first.
func rankOwners(sample *accounting.Sample) (owners []accounting.Owner) {
	weightByOwner := make(map[accounting.Owner]float64, len(sample.LoadByOwner))
	for owner, load := range sample.LoadByOwner {
		weightByOwner[owner] = describeLoad(load).GetWeight()
		owners = append(owners, owner)
	}
	slices.SortFunc(owners, func(a, b accounting.Owner) int { return cmp.Compare(weightByOwner[b], weightByOwner[a]) })
	return owners
}

func (b *Backend) listClients(sample *accounting.Sample, rankedOwners []accounting.Owner) []admin.ClientUsage {
	clientByName := map[string]admin.ClientUsage{}
	for _, client := range b.Sessions.ListClients() {
		clientByName[client.Name] = admin.ClientUsage{Address: client.Host.String(), LockCount: b.Opens.CountLocks(client.Key)}
	}
	for _, owner := range rankedOwners {
		if client := clientByName[owner.ClientName]; client.BusiestUser == nil {
			client.BusiestUser = &admin.User{UID: owner.UID}
			client.Load = describeLoad(sample.LoadByClient[owner.ClientName])
			clientByName[owner.ClientName] = client
		}
	}
	clients := make([]admin.ClientUsage, 0, len(clientByName))
	for name, client := range clientByName {
		client.Name = name
		clients = append(clients, client)
	}
	slices.SortFunc(clients, func(a, b admin.ClientUsage) int {
		return cmp.Or(cmp.Compare(b.GetWeight(), a.GetWeight()), cmp.Compare(a.Name, b.Name))
	})
	return clients
}

func listUsers(sample *accounting.Sample, rankedOwners []accounting.Owner) []admin.UserUsage {
	clientNamesByUID := map[uint32][]string{}
	for _, owner := range rankedOwners {
		clientNamesByUID[owner.UID] = append(clientNamesByUID[owner.UID], owner.ClientName)
	}
	users := make([]admin.UserUsage, 0, len(clientNamesByUID))
	for uid, names := range clientNamesByUID {
		users = append(users, admin.UserUsage{
			User: admin.User{UID: uid}, ClientCount: len(names), BusiestClient: names[0], Load: describeLoad(sample.LoadByUID[uid]),
		})
	}
	slices.SortFunc(users, func(a, b admin.UserUsage) int {
		return cmp.Or(cmp.Compare(b.GetWeight(), a.GetWeight()), cmp.Compare(a.UID, b.UID))
	})
	return users
}

func (b *Backend) listLocks() []admin.Lock {
	locks := []admin.Lock{}
	for _, held := range b.Opens.ListLocks(maxListedLockCount) {
		lock := admin.Lock{
			File: held.File, Path: string(b.findPath(held.File)), Client: b.getClientName(held.Client), User: admin.User{UID: held.UID},
			IsExclusive: held.IsExclusive, Offset: held.First, WaiterCount: held.WaiterCount,
		}
		if length := held.GetLength(); length != nfs4.LengthToEOF {
			lock.Length = length
		}
		locks = append(locks, lock)
	}
	return locks
}

func describeLoad(load *accounting.Load) admin.Load {
	return admin.Load{
		OperationsPerSecond: load.Metadata.Operations + load.Data.Operations,
		ReadBytesPerSecond:  load.Data.BytesRead, WrittenBytesPerSecond: load.Data.BytesWritten,
		Metadata: describeRequests(load.Metadata), Data: describeRequests(load.Data),
	}
}

func describeRequests(rates accounting.Rates) admin.Requests {
	if rates.Operations == 0 {
		return admin.Requests{}
	}
	return admin.Requests{
		OperationsPerSecond: rates.Operations,
		MeanLatencyMS:       millisecondsPerSecond * rates.BusySeconds / rates.Operations,
		MaxLatencyMS:        millisecondsPerSecond * rates.MaxDuration.Seconds(),
	}
}
