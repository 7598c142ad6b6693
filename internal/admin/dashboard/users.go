package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxSampleUserCount limits sample.Users.
const maxSampleUserCount = 5

// userSample is the load of one user during a sample. Its low precision keeps the history file small.
type userSample struct {
	admin.User
	// Client is the user's busiest client at the user's peak.
	Client              string  `json:"client"`
	OperationsPerSecond float32 `json:"operations_per_second"`
	BytesPerSecond      float32 `json:"bytes_per_second"`
}

func (u userSample) getWeight() float64 {
	return admin.ComputeWeight(float64(u.OperationsPerSecond), float64(u.BytesPerSecond))
}

func selectBusiestUsers(usage *admin.Usage) []userSample {
	users := []userSample{}
	for _, user := range takeFirst(usage.Users, maxSampleUserCount) {
		users = append(users, userSample{user.User, user.BusiestClient, float32(user.OperationsPerSecond), float32(user.GetBytesPerSecond())})
	}
	return users
}

// averageUsers returns the users with the highest mean load, or nil if no sample knows its users.
func averageUsers(samples []sample) []userSample {
	known := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.Users == nil })
	if len(known) == 0 {
		return nil
	}
	meanByUID := map[uint32]userSample{}
	peakByUID := map[uint32]float64{}
	for _, s := range known {
		for _, user := range s.Users {
			mean := meanByUID[user.UID]
			mean.User = user.User
			mean.OperationsPerSecond += user.OperationsPerSecond / float32(len(known))
			mean.BytesPerSecond += user.BytesPerSecond / float32(len(known))
			if user.getWeight() > peakByUID[user.UID] {
				peakByUID[user.UID] = user.getWeight()
				mean.Client = user.Client
			}
			meanByUID[user.UID] = mean
		}
	}
	users := slices.AppendSeq([]userSample{}, maps.Values(meanByUID))
	slices.SortFunc(users, func(a, b userSample) int {
		return cmp.Or(cmp.Compare(b.getWeight(), a.getWeight()), cmp.Compare(a.UID, b.UID))
	})
	return slices.Clone(takeFirst(users, maxSampleUserCount))
}

func takeFirst[Item any](items []Item, count int) []Item { return items[:min(len(items), count)] }
func takeLast[Item any](items []Item, count int) []Item  { return items[max(0, len(items)-count):] }
